"""A refresh of git's index changes nobody's rights."""

import subprocess

from harness import TRIGGER, Cluster, promise

from .tools import build, context


def test_a_refresh_keeps_the_acls_of_gits_files(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    script = """git init -q repo; cd repo; touch a; git add a
        setfacl -m u:1000:rw .git/config .git/index"""
    directory = context("FROM busybox\nCOPY repo /repo", script)
    build(cluster, directory, *["--refresh-git-index"] * TRIGGER).ok()
    git = cluster.resume(cluster.create("built")).path / "repo/.git"
    acls = subprocess.check_output(["getfacl", "-n", "config", "index"], cwd=git, text=True)
    promise(acls.count("user:1000:rw-") == 2, acls)
