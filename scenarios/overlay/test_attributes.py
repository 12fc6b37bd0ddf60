"""Whatever extended attributes a program sets on an overlay, forks have them and can run."""

import pytest

from harness import Cluster, Scene, promise

from .leases import compiled, out, resume, start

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


@pytest.mark.parametrize("path", ["file", "/etc", "/"])
def test_as_many_attributes_as_fit_stop_no_later_lease(cluster: Cluster, path: str) -> None:
    mount = start(cluster, TOOL)
    fill = f"touch file; n=100; while /program {path} user.a$n 12345678; do n=$((n + 1)); done"
    last = int(out(cluster, mount, f"{fill}; echo $n")) - 1
    cluster.call("pause", mount.lease)
    found = cluster.exec(cluster.resume(mount.session), f"/program {path} user.a{last}")
    promise(found.out == "12345678", found)


def test_equal_attributes_count_against_the_quota(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--quota-mib=8")
    mount = start(cluster, TOOL)
    fill = 'while [ $n -lt 300 ] && touch $n && /program $n user.a "$v"; do n=$((n + 1)); done'
    count = int(out(cluster, mount, f"n=0 v=$(printf %60000s); {fill}; echo $n", "--sync"))
    promise(100 < count <= (8 << 20) // 60000, count)
    cluster.call("pause", mount.lease)
    assert out(cluster, resume(cluster, mount.session), "/program 100 user.a") == " " * 60000
