"""A patch has no file that git ignores, or is refused."""

import pytest

from harness import Cluster, promise
from merges.test_merge_limits import work


@pytest.mark.parametrize("damage", ["sed -i s/code/longer/ .git/index", ": > .git/index"])
def test_a_damaged_index_refuses_the_patch(cluster: Cluster, damage: str) -> None:
    commit = "git init -q; git add .; git -c user.name=a -c user.email=a commit -qm a"
    session = cluster.create(cluster.base(f"echo .env | tee .gitignore .env > code; {commit}"))
    work(cluster, session, f"echo edit >> code; {damage}")
    done = cluster.run("diff", session, "-p")
    promise(done.code != 0 and not done.out and ".git/index" in done.err, done)
    work(cluster, session, "rm .git/index; git reset")
    promise(cluster.cli("diff", session, "-p").count("diff --git") == 1)
