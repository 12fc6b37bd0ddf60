"""A refresh of git's index hides no change from git."""

from harness import TRIGGER, Cluster, promise, sh

from .tools import build, context


def test_a_refresh_heeds_the_attributes_that_a_setting_names(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    script = r"""git init -q repo; cd repo; printf 'line\r\n' > file; touch -d @1000 file; git add .
        git -c user.name=a -c user.email=a commit -qm a
        echo '* text' > .git/rules; git config core.attributesFile .git/rules"""
    directory = context("FROM busybox\nCOPY repo /repo", script)
    build(cluster, directory, *["--refresh-git-index"] * TRIGGER).ok()
    status = sh("git status --short", cluster.resume(cluster.create("built")).path / "repo")
    promise(status == b" M file\n", status)
