"""Where the manual says that an overlay differs from ext4, it does so and loses nothing."""

import errno

import pytest

from harness import Cluster, Mount

from .leases import ON_OVERLAY, compiled, out, resume, start

MOVER = """
#include <errno.h>
#include <stdio.h>

int main(int count, char **words) { return rename(words[1], words[2]) ? errno : 0; }
"""
# It holds a descriptor, a mapping and both kinds of lock, and then writes by another descriptor.
# It prints what the first descriptor and the mapping show, and whether each lock kept it out.
WATCHER = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **words) {
    struct flock shared = {.l_type = F_RDLCK}, sole = {.l_type = F_WRLCK};
    int early = open("watched", O_RDONLY);
    volatile char *page = mmap(0, 1, PROT_READ, MAP_SHARED, early, 0);
    char byte = *page;
    if (fcntl(early, F_OFD_SETLK, &shared) || flock(early, LOCK_SH)) return 1;
    int late = open("watched", O_WRONLY);
    if (write(late, words[1], 1) != 1 || read(early, &byte, 1) != 1) return 2;
    int is_barred = fcntl(late, F_OFD_SETLK, &sole) && flock(late, LOCK_EX | LOCK_NB);
    printf("read %c, mapped %c, %s", byte, *page, is_barred ? "locked" : "free");
}
"""
# With a value it marks the directory as overlayfs would an opaque one. It prints the mark.
MARKER = """
#include <stdio.h>
#include <sys/xattr.h>

int main(int count, char **words) {
    const char *name = "user.overlay.opaque";
    char mark;
    if (count > 1 && setxattr("marked", name, words[1], 1, 0)) return 1;
    if (getxattr("marked", name, &mark, 1) != 1) return 2;
    printf("%c\\n", mark);
}
"""


def forked(cluster: Cluster, mount: Mount) -> Mount:
    return resume(cluster, cluster.cli("fork", mount.session))


def committed(cluster: Cluster, mount: Mount) -> Mount:
    base = cluster.call("commit", mount.session, "--name=committed")["base"]
    return resume(cluster, cluster.create(base, *ON_OVERLAY))


def test_a_whiteout_is_refused_and_what_only_looks_like_one_is_kept(cluster: Cluster) -> None:
    files = "mkdir -p work/marked work/plain; touch work/file work/marked/file work/plain/file"
    parent = start(cluster, f"{files}\n{compiled(MARKER)}")
    refusal = cluster.exec(parent, "mknod whiteout c 0 0")
    assert refusal.code == 1 and "not permitted" in refusal.err
    out(cluster, parent, "echo a > .wh.file; echo b > plain/.wh..wh..opq; /program y")
    out(cluster, parent, "mknod device c 0 1")
    look = (
        "find . ! -type d | sort; cat .wh.file plain/.wh..wh..opq; /program; stat -c %t:%T device"
    )
    names = [".wh.file", "device", "file", "marked/file", "plain/.wh..wh..opq", "plain/file"]
    for mount in [parent, forked(cluster, parent), committed(cluster, parent)]:
        shown = out(cluster, mount, look).split()
        assert shown == [*(f"./{it}" for it in names), "a", "b", "y", "0:1"]


@pytest.mark.parametrize(("length", "error"), [(256, 0), (257, errno.EXDEV)])
def test_an_inherited_directory_moves_whole_or_not_at_all(
    cluster: Cluster, length: int, error: int
) -> None:
    source = f"/work/{'a' * 200}/".ljust(length, "b")
    files = f"mkdir -p .{source}/inner work/to; echo kept > .{source}/inner/file"
    parent = start(cluster, f"{files}\n{compiled(MOVER)}")
    look = "find /work -type f -print -exec cat {} +"
    assert cluster.exec(parent, f"/program {source} to/moved").code == error
    if error:
        for mount in [parent, forked(cluster, parent)]:
            assert out(cluster, mount, look) == f"{source}/inner/file\nkept\n"
        out(cluster, parent, f"mv {source} to/moved")
    child = forked(cluster, parent)
    assert (
        out(cluster, child, f"test ! -e {source} && {look}") == "/work/to/moved/inner/file\nkept\n"
    )
    out(cluster, child, "/program to/moved/inner out && /program to back && mkdir to")
    listed = out(cluster, forked(cluster, child), "find back out to | sort; cat out/file")
    assert listed.split() == ["back", "back/moved", "out", "out/file", "to", "kept"]


def test_only_a_mapping_misses_the_first_write_to_an_inherited_file(cluster: Cluster) -> None:
    mount = start(cluster, f"mkdir -p work; printf a > work/watched\n{compiled(WATCHER)}")
    for inherited, first, second in ["abc", "cde"]:
        assert (
            out(cluster, mount, f"/program {first}") == f"read {first}, mapped {inherited}, locked"
        )
        assert (
            out(cluster, mount, f"/program {second}") == f"read {second}, mapped {second}, locked"
        )
        mount = forked(cluster, mount)
        assert out(cluster, mount, "cat watched") == second


def test_only_a_new_files_number_changes_and_only_once_above_32_bits(cluster: Cluster) -> None:
    def numbers(mount: Mount, names: str) -> list[int]:
        return [int(it) for it in out(cluster, mount, f"stat -c %i {names}").split()]

    old, new = "tree tree/file linked twin", "made made/file"
    files = "mkdir -p work/tree; cd work; touch tree/file linked; ln linked twin; cd .."
    parent = start(cluster, files)
    inherited = numbers(parent, old)
    out(cluster, parent, "echo 1 > tree/file; echo 1 > twin; mkdir made; touch made/file")
    child = forked(cluster, parent)
    grandchild = forked(cluster, child)
    assert [numbers(it, old) for it in (parent, child, grandchild)] == [inherited] * 3
    assert [it % 2**32 for it in numbers(child, new)] == numbers(parent, new)
    assert numbers(grandchild, new) == numbers(child, new)
    assert len(set(numbers(child, f"{old} {new}"))) == 5
