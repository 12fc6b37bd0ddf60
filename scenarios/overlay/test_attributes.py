"""Whatever extended attributes a program sets on an overlay, forks have them and can run."""

import pytest

from harness import Cluster, promise

from .leases import ON_OVERLAY, compiled, out, resume, start

# `/program FILE NAME VALUE` sets one, and `/program FILE NAME` prints one.
TOOL = compiled("""
#include <string.h>
#include <sys/xattr.h>
#include <unistd.h>

int main(int count, char **words) {
    static char value[1 << 16];
    if (count > 3) return setxattr(words[1], words[2], words[3], strlen(words[3]), 0) < 0;
    long len = getxattr(words[1], words[2], value, sizeof value);
    return len < 0 || write(1, value, len) < 0;
}
""")


@pytest.mark.parametrize("file_system", ["overlay", "fuse"])
def test_a_fork_has_attributes_of_every_name(cluster: Cluster, file_system: str) -> None:
    mount, names = start(cluster, TOOL), "gnu.note user.forklog.lease user.forklog.at"
    out(cluster, mount, f"touch file; for it in {names}; do /program file $it $it || exit; done")
    child = cluster.resume(cluster.cli("fork", mount.lease, f"--file-system={file_system}"))
    found = cluster.exec(child, f"for it in {names}; do /program file $it; echo; done")
    promise(found.out.split() == names.split(), found)
