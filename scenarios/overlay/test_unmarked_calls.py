"""Some calls leave no mark on an overlay's disk, or no new ctime. Saves must not miss them."""

import platform
import threading

import pytest

from harness import PATIENCE, Cluster, Request, Scene, promise, sh, within

from .leases import background, compiled, out, start
from .test_cuts import HEADER, prompt, saved, saved_number, sync

PRELUDE = f"""
#define _GNU_SOURCE
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
{HEADER}
static aio_context_t context;

static void submit(int operation, int fd, void *bytes, long len, long offset) {{
    struct iocb one = {{.aio_lio_opcode = operation, .aio_fildes = fd, .aio_buf = (long)bytes}};
    struct iocb *all[] = {{&one}};
    one.aio_nbytes = len, one.aio_offset = offset;
    if (syscall(SYS_io_setup, 1, &context) || syscall(SYS_io_submit, context, 1, all) != 1) exit(1);
}}

static void await_request(void) {{
    struct io_event event;
    if (syscall(SYS_io_getevents, context, 1, 1, &event, 0) != 1 || event.res < 0) exit(1);
}}

static void await_line(void) {{
    char byte;
    if (write(1, "\\n", 1) != 1 || read(0, &byte, 1) != 1) exit(0);
}}
"""
# None of these has anything to write. The file and the directory are inherited.
WAYS = {
    "fsync": "fsync(old)",
    "fdatasync": "fdatasync(old)",
    "directory": 'fsync(open("/etc", O_RDONLY))',
    "msync": "msync(mmap(0, 1, PROT_READ, MAP_SHARED, old, 0), 1, MS_SYNC)",
    "io_submit": "submit(IOCB_CMD_FSYNC, old, 0, 0, 0); await_request()",
    "unlinked": 'unlink("/old"); fsync(old)',
}
if platform.machine() == "x86_64":
    # A 32-bit program's runtime calls `set_thread_area` before its `fsync`.
    SHORT_CALL = 'asm volatile("int $128" : "+a"((long){{{}}}) : "b"(old))'
    WAYS = {"32-bit": "; ".join(map(SHORT_CALL.format, [243, 118]))} | WAYS
CASES = "".join(f'if (!strcmp(way, "{name}")) {{ {calls}; }}\n' for name, calls in WAYS.items())
SYNCER = f"""
int main(int count, char **words) {{
    char *way = words[1];
    int old = open("/old", O_RDONLY);
    if (old < 0 || write(creat(way, 0644), way, 1) != 1) return 1;
    {CASES}
}}
"""
# It ends while its write is under way.
QUITTER = """
int main(void) {
    int fd = open("data", O_RDWR | O_CREAT | O_DIRECT, 0644);
    if (fallocate(fd, 0, 0, 4096) || fsync(fd)) return 1;
    await_line();
    submit(IOCB_CMD_PWRITE, fd, memset(aligned_alloc(4096, 4096), 'x', 4096), 4096, 0);
    return write(1, "\\n", 1) != 1;
}
"""
# A second line has it unmap its buffer.
DIRECT_READER = """
static void *unmap(void *buffer) {
    char byte;
    if (read(0, &byte, 1) != 1 || munmap(buffer, 4096) || write(1, "\\n", 1) != 1) exit(1);
    return 0;
}

int main(void) {
    pthread_t other;
    int fd = open("data", O_RDWR | O_CREAT, 0644), cold = open("/cold", O_RDONLY | O_DIRECT);
    if (ftruncate(fd, 4096)) return 1;
    await_line();
    void *buffer = mmap(0, 4096, PROT_WRITE, MAP_SHARED, fd, 0);
    pthread_create(&other, 0, unmap, buffer);
    submit(IOCB_CMD_PREAD, cold, buffer, 4096, 4 << 20);
    await_request();
}
"""
# Its page goes back and forth past many other mappings, and takes a store for each line of input.
MOVER = """
int main(void) {
    enum { PAGE = 4096, PAGES = 2000 };
    char byte, *low = mmap(0, PAGES * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *ends[] = {low, low + (PAGES - 1) * PAGE};
    for (int at = 1; at < PAGES - 1; at += 2) mprotect(low + at * PAGE, PAGE, PROT_READ);
    volatile long *stored = map("stored");
    fcntl(0, F_SETFL, O_NONBLOCK);
    for (int end = 0, is_first = 1;; end = !end, is_first = 0) {
        stored = mremap((void *)stored, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, ends[end]);
        if ((is_first || read(0, &byte, 1) > 0) && ++*stored && write(1, "\\n", 1) < 0) return 1;
        usleep(100);
    }
}
"""


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_a_sync_call_that_writes_nothing_saves_all_before_it(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = start(cluster, f"echo old > old; {compiled(PRELUDE + SYNCER)}")
    for way in WAYS:
        # Nothing is then left to copy up, which would write to the disk.
        out(cluster, mount, f"printf . > {way}; sync -f .")
        out(cluster, mount, f"/program {way}")
        promise(saved(cluster, f"{mount.session}@saved", way) == way[0].encode(), way)


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_a_neighbours_sync_calls_hold_no_output(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount, neighbour = start(cluster), start(cluster)
    out(cluster, mount, "touch file", "--sync")
    background(cluster, neighbour, "echo; while :; do sync /dev/shm; usleep 1000; done")

    def is_told_unsaved() -> bool:
        """A background save can come in between, but not every time."""
        told = out(cluster, mount, "echo line >> file; cat file")
        return saved(cluster, f"{mount.session}@saved", "file") != told.encode()

    promise(within(PATIENCE, is_told_unsaved))


def test_a_write_that_outlasts_its_program_is_saved(scene: Scene, cluster: Cluster) -> None:
    disks = cluster.directory / "nodes/host-0/disk"
    sh("EXT2FS_PRETEND_RO_MOUNT=1 mkfs.ext4 -qFF -O ^has_journal ext4 2g", scene.directory)
    sh(f"mount -o loop,noinit_itable ext4 {disks}", scene.directory)
    mount = start(cluster, compiled(PRELUDE + QUITTER))
    writer = background(cluster, mount, "exec /program")
    sync(cluster, mount)
    assert writer.stdin
    # The write stays under way for as long as the host's disk is frozen.
    sh(f"fsfreeze -f {disks}", scene.directory)
    try:
        writer.stdin.write(b"\n")
        writer.stdin.flush()
        # A cut that is going to miss the write has ended by then.
        within(2, lambda: False)
        saver = cluster.start("sync", mount.lease)
        within(1, lambda: saver.poll() is not None)
    finally:
        sh(f"fsfreeze -u {disks}", scene.directory)
    assert (writer.wait(), saver.wait()) == (0, 0)
    promise(saved(cluster, sync(cluster, mount), "data") == b"x" * 4096)


@pytest.mark.parametrize(
    ("first", "unmaps"),
    [("true", False), ("mkdir -p work; touch work/data", False), ("true", True)],
    ids=["new", "copied", "unmapped"],
)
def test_a_direct_read_into_a_mapping_is_saved(scene: Scene, first: str, unmaps: bool) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    script = f"{first}; head -c 9000000 /dev/urandom | tee {scene.directory}/cold > cold"
    mount = start(cluster, f"{script}; {compiled(PRELUDE + DIRECT_READER)}")
    reader = background(cluster, mount, "exec /program")
    is_held, released = threading.Event(), threading.Event()
    scene.cleanup.callback(released.set)

    def hold(request: Request) -> None:
        if request.method == "GET" and "/packs/" in request.path:
            is_held.set()
            released.wait(PATIENCE * 2)

    sync(cluster, mount)
    proxy.rule = hold
    assert reader.stdin
    reader.stdin.write(b"\n")
    reader.stdin.flush()
    assert is_held.wait(PATIENCE)
    if unmaps:
        prompt(reader)
    # The second cut comes too late to doubt the file for its recent ctime.
    for _ in range(2):
        out(cluster, mount, "echo >> other", "--sync")
    released.set()
    assert reader.wait() == 0
    expected = (scene.directory / "cold").read_bytes()[4 << 20 :][:4096]
    promise(saved(cluster, sync(cluster, mount), "data") == expected)


def test_a_mapping_that_keeps_moving_hides_no_store(cluster: Cluster) -> None:
    mount = start(cluster, compiled(PRELUDE + MOVER))
    mover = background(cluster, mount, "exec /program")
    for count in range(1, 16):
        promise(saved_number(cluster, sync(cluster, mount), "stored") == count)
        prompt(mover)
