"""A file that nobody has changed looks the same to the next lease."""

import pytest

from harness import TRIGGER, Cluster, known_issue, promise

from .leases import ON_OVERLAY, compiled, out

MARK = """#include <sys/xattr.h>
int main(void) { return setxattr("marked", "user.mark", "1", 1, 0); }"""


@known_issue(
    harm="wrong answer",
    text="On an overlay, a new file keeps only the low 32 bits of its inode number in a fork, and a"
    " file with attributes gets a new ctime in each lease.",
)
@pytest.mark.parametrize("look", ["%i plain", "%z marked"], ids=["number", "ctime"])
def test_a_fork_shows_the_same_stat(cluster: Cluster, look: str) -> None:
    image = cluster.image(compiled(MARK))
    parent = cluster.resume(cluster.create(image, *ON_OVERLAY * TRIGGER))
    before = out(cluster, parent, f"touch plain marked; /program; stat -c {look}; sleep 1")
    (child,) = cluster.call("fork", parent.lease)["children"]
    after = out(cluster, cluster.resume(child), f"stat -c {look}")
    promise(before == after, (before, after))
