"""Each save of an overlay is one instant, and has every change that came before it."""

import contextlib
import ctypes
import os
import select
import struct
import subprocess
from pathlib import Path

import pytest

import forklog
from harness import PATIENCE, Cluster, Mount, Scene, eventually, promise

from .leases import Disk, background, compiled, out, resume, start

HEADER = """
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile long *map(const char *path) {
    int fd = open(path, O_RDWR | O_CREAT, 0644);
    if (ftruncate(fd, sizeof(long))) return 0;
    void *page = mmap(0, sizeof(long), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
    return page;
}
"""
# It counts in three files in turn, by a store, a write and a rename.
COUNTER = """
int main(void) {
    volatile long *stored = map("stored");
    int written = open("written", O_WRONLY | O_CREAT, 0644);
    for (long count = 1;; count++) {
        *stored = count;
        if (pwrite(written, &count, sizeof count, 0) < 0) return 1;
        int next = open("next", O_WRONLY | O_CREAT, 0644);
        if (write(next, &count, sizeof count) < 0 || close(next)) return 1;
        rename("next", "renamed");
        if (count == 1 && write(1, "\\n", 1) < 0) return 1;
    }
}
"""
# It makes one store for each line of its input, and sleeps in between. With an argument, its page
# is read-only while it sleeps.
SLEEPER = """
int main(int count, char **words) {
    volatile long *stored = map("stored");
    char byte;
    do {
        mprotect((void *)stored, 1, PROT_READ | PROT_WRITE);
        ++*stored;
        if (count > 1) mprotect((void *)stored, 1, PROT_READ);
    } while (write(1, "\\n", 1) > 0 && read(0, &byte, 1) > 0);
}
"""
# It fills two files in turn, each in one long call, and maps neither.
FILLER = """
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

int main(void) {
    static char bytes[2 << 20];
    int first = creat("first", 0644), second = creat("second", 0644);
    for (int round = 0;; round++) {
        memset(bytes, round, sizeof bytes);
        if (pwrite(first, bytes, sizeof bytes, 0) < 0) return 1;
        if (pwrite(second, bytes, sizeof bytes, 0) < 0) return 1;
        if (round == 0 && write(1, "\\n", 1) < 0) return 1;
        usleep(round % 4 * 10000);
    }
}
"""
# It has many idle children, so a look for mappings goes on for long after it has been passed. It
# maps its page at its first line of input, and stores once for each line.
LATE_MAPPER = """
int main(void) {
    volatile long *stored = 0;
    char byte;
    for (int count = 0; count < 400; count++)
        if (!fork()) pause();
    while (write(1, "\\n", 1) > 0 && read(0, &byte, 1) > 0) {
        if (!stored) stored = map("stored");
        ++*stored;
    }
}
"""
# It keeps a list whose last byte is its only bracket, and lengthens it with one write at a time.
LIST_KEEPER = """
int main(void) {
    int fd = creat("list", 0644);
    for (long end = 0; pwrite(fd, ",,,,,,,]", 8, end) == 8; end += 7) {
        if (end == 0 && write(1, "\\n", 1) < 0) return 1;
        for (volatile int wait = 0; wait < 20000; wait++);
    }
}
"""
SPLICER = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>

int main(void) {
    int ends[2];
    if (pipe(ends) || write(ends[1], "x", 1) < 0) return 255;
    return splice(ends[0], 0, open("out", O_WRONLY | O_CREAT, 0644), 0, 1, 0) < 0 ? errno : 0;
}
"""


def saved(cluster: Cluster, at: str, name: str) -> bytes:
    into = Path("saved")
    with into.open("wb") as output:
        assert cluster.start("cat", at, f"work/{name}", stdout=output).wait() == 0
    return into.read_bytes()


def saved_number(cluster: Cluster, at: str, name: str) -> int:
    return struct.unpack("l", saved(cluster, at, name))[0]


def sync(cluster: Cluster, mount: Mount) -> str:
    return f"{mount.session}@{cluster.call('sync', mount.lease)['position']}"


def prompt(program: subprocess.Popen) -> None:
    assert program.stdin and program.stdout
    program.stdin.write(b"\n")
    program.stdin.flush()
    assert program.stdout.readline()


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_files_pass_between_containers_calls_and_both_kinds_of_fork(
    scene: Scene, runtime: str
) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    parent = start(cluster, "mkdir -p work; echo old > work/edited; echo old > work/removed")
    Path("given").write_text("given\n")
    cluster.call("put", parent.lease, "given", "/work/put")
    out(cluster, parent, "echo new >> edited; rm removed; cp put copied", "--sync")
    child = resume(cluster, cluster.cli("fork", f"{parent.session}@saved"))
    assert out(cluster, child, "cat *; echo child > copied") == "given\nold\nnew\ngiven\n"
    cluster.call("get", child.lease, "/work/copied", "got")
    assert Path("got").read_text() == "child\n"
    disk = Disk.of(child)
    cluster.call("pause", child.lease)
    opened = cluster.resume(cluster.cli("fork", child.session, "--no-sealed")).path / "work"
    files = {it.name: it.read_text() for it in opened.iterdir()}
    assert files == {"copied": "child\n", "edited": "old\nnew\n", "put": "given\n"}
    eventually(disk.is_freed)


def test_a_lease_that_changes_nothing_saves_nothing(cluster: Cluster) -> None:
    parent = start(cluster)
    cluster.call("pause", parent.lease)
    child = resume(cluster, cluster.cli("fork", parent.session))
    before = cluster.call("show", child.session)["position"]
    out(cluster, child, "ls -lR /bin; sync -f .")
    assert cluster.call("pause", child.lease)["position"] == before


def test_a_cut_beside_a_busy_writer_is_one_instant(cluster: Cluster) -> None:
    mount = start(cluster, compiled(HEADER + COUNTER))
    background(cluster, mount, "/program")
    seen = set()
    for _ in range(8):
        at = sync(cluster, mount)
        counts = [saved_number(cluster, at, it) for it in ("stored", "written", "renamed")]
        promise(counts == sorted(counts, reverse=True) and counts[0] - counts[2] <= 1, counts)
        seen.add(counts[0])
    assert len(seen) > 1


def test_a_cut_has_no_part_of_a_write(cluster: Cluster) -> None:
    """The writer has little of a core, so it is often held up in the middle of a call."""
    mount = start(cluster, compiled(FILLER), "--cpus=0.05")
    background(cluster, mount, "/program")
    for _ in range(8):
        at = sync(cluster, mount)
        first, second = (set(saved(cluster, at, it)) for it in ("first", "second"))
        promise(len(first) == len(second) == 1, (first, second))
        promise((min(first) - min(second)) % 256 <= 1, (first, second))


@pytest.mark.parametrize("argument", ["", "read-only"])
def test_a_store_to_a_page_that_was_dirty_is_saved(cluster: Cluster, argument: str) -> None:
    mount = start(cluster, compiled(HEADER + SLEEPER))
    sleeper = background(cluster, mount, f"/program {argument}")
    for count in range(1, 4):
        promise(saved_number(cluster, sync(cluster, mount), "stored") == count)
        prompt(sleeper)


def test_a_page_that_is_mapped_during_a_cut_hides_no_later_store(cluster: Cluster) -> None:
    mount = start(cluster, compiled(HEADER + LATE_MAPPER))
    mapper = background(cluster, mount, "exec /program")
    processes = Path(f"/proc/{Disk.of(mount).shim}/root/proc").glob("[0-9]*")
    own = [it for it in processes if (it / "comm").read_text() == "program\n"]
    parent, first_child, *_ = sorted(own, key=lambda it: int(it.name))
    libc, is_opened = ctypes.CDLL(None), 0x20
    with open(libc.inotify_init1(os.O_CLOEXEC), "rb") as looks:
        assert libc.inotify_add_watch(looks.fileno(), bytes(first_child / "maps"), is_opened) > 0
        saver = cluster.start("exec", mount.lease, "--sync", "--", "touch", "changed")
        assert select.select([looks], [], [], PATIENCE)[0]
        # The way through the cluster would take longer than the rest of the look.
        (parent / "fd/0").write_text("\n")
    assert mapper.stdout and mapper.stdout.readline() and saver.wait() == 0
    prompt(mapper)
    promise(saved_number(cluster, sync(cluster, mount), "stored") == 2)


@pytest.mark.parametrize("then", ["sleep 999", "while :; do :; done"])
def test_a_cut_beside_processes_that_write_nothing_needs_no_freeze(
    cluster: Cluster, then: str
) -> None:
    """A freeze writes to the disk. So may the kernel at any time, but not for every cut."""
    mount = start(cluster)
    background(cluster, mount, f"exec 3> log; echo; {then}")
    disk = Disk.of(mount)

    def saves_unwritten() -> bool:
        before = disk.written_sectors()
        text = out(cluster, mount, "echo line >> log; cat log", "--sync")
        assert cluster.run("cat", f"{mount.session}@saved", "work/log").out == text
        return disk.written_sectors() == before

    eventually(saves_unwritten)


@pytest.mark.parametrize("then", ["exit", "while :; do :; done"])
def test_changes_are_saved_with_no_call(cluster: Cluster, then: str) -> None:
    mount = start(cluster, "", "--cpus=0.2")
    background(cluster, mount, f"echo text > file; echo; {then}")
    eventually(lambda: cluster.run("cat", f"{mount.session}@saved", "work/file").out == "text\n")


def test_splice_is_refused_as_for_a_file_that_has_none(cluster: Cluster) -> None:
    assert cluster.exec(start(cluster, compiled(SPLICER)), "/program").code == 22
    assert cluster.exec(cluster.container(compiled(SPLICER)), "/program").code == 0


def test_a_log_that_grows_can_be_fetched(cluster: Cluster) -> None:
    mount = start(cluster, "", "--cpus=0.5")
    background(cluster, mount, "seq 300000 > log; echo; while :; do echo more; done >> log")
    cluster.call("get", mount.lease, "/work/log", "got")
    lines = Path("got").read_text().splitlines()
    assert lines[:300000] == [str(it + 1) for it in range(300000)]
    assert set(lines[300000:]) <= {"more"}


def test_a_file_that_grows_as_it_is_rewritten_is_fetched_whole_or_refused(cluster: Cluster) -> None:
    mount = start(cluster, compiled(HEADER + LIST_KEEPER))
    background(cluster, mount, "/program")
    with cluster.client() as client:
        for _ in range(30):
            with contextlib.suppress(forklog.Invalid):
                got = client.read_file(mount.lease, "/work/list")
                promise(got.lstrip(b",") == b"]", got[-16:])
