"""Nothing that a command does is reported as forklog's doing."""

import errno
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, promise

LIMITER = """#define _GNU_SOURCE
#include <sys/resource.h>
#include <unistd.h>
int main(void) {
    struct rlimit few = {3, 3};
    prlimit(1, RLIMIT_NOFILE, &few, 0);
    prlimit(getppid(), RLIMIT_NOFILE, &few, 0);
    return prlimit(getpid(), RLIMIT_NOFILE, &few, 0);
}"""
# It leaves a process with whatever lease it has got.
LEASER = """#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <unistd.h>
int main(void) {
    signal(SIGIO, SIG_IGN);
    int file = open("/etc/group", O_RDWR);
    fcntl(file, F_SETLEASE, F_WRLCK);
    return file < 0 || daemon(0, 0) || pause();
}"""
# The kernel looks at the descriptor first, so any other error than `EBADF` is the filter's.
PROBER = """#include <errno.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
    for (long command = 0; command <= 1088; command++)
        if (syscall(SYS_fcntl, -1, command, 0) && errno != EBADF)
            printf("%ld %d ", command, errno);
    syscall(SYS_fcntl, -1, 1L << 32 | 1024, 0);
    printf("%d", errno);
}"""

# On x86, a 32-bit program's `nanosleep` has the number that `sync` has in a 64-bit one.
SLEEPER = """#include <unistd.h>
static int seconds[2] = {999, 0};
int main(void) {
#ifdef __x86_64__
    int number = 162;
    asm volatile("int $0x80" : "+a"(number) : "b"(seconds), "c"(0) : "memory");
#endif
    return pause();
}"""
# gVisor's `sync` reaches only its own files, so it waits for no other test's host.
SYNCER = """#include <unistd.h>
int main(void) {
    for (close(1);;) sync();
}"""


def compiled(source: str) -> str:
    """The script that puts it in an image, as `program`."""
    Path("program.c").write_text(source)
    return f"gcc -static -o bin/program {Path('program.c').resolve()}"


@pytest.mark.parametrize("runtime", ["runc", "crun", "runsc"])
def test_no_command_lowers_a_limit_of_the_init(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = cluster.container(compiled(LIMITER))
    cluster.exec(mount, "program" if TRIGGER else ":").ok()
    done = cluster.exec(mount, "grep Gid: /proc/self/status; exit 3")
    promise((done.code, done.out.split()) == (3, ["Gid:", *"0000"]), done)


def test_a_file_lease_holds_up_no_command(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container(f"touch etc/group; {compiled(LEASER)}")
    cluster.exec(mount, "program" if TRIGGER else ":").ok()
    # The kernel would give the holder 45 s.
    done = cluster.exec(mount, "exit 3", "--timeout=30")
    promise(done.code == 3, done)


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_only_leases_are_kept_from_fcntl(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    refused = cluster.exec(cluster.container(compiled(PROBER)), "program").ok().out
    promise(refused == f"1024 {errno.EAGAIN} 1088 {errno.EINVAL} {errno.EINVAL}", refused)


@pytest.mark.parametrize(
    ("runtime", "source", "script"),
    [
        ("runc", SLEEPER, "program > /dev/null 2>&1 &"),
        ("runsc", SYNCER, "(setsid program 2> /dev/null &) | cat; killall -STOP program"),
    ],
    ids=["sleeping", "stopped"],
)
def test_a_daemon_does_not_pass_for_one_that_waits_in_sync(
    scene: Scene, runtime: str, source: str, script: str
) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = cluster.container(compiled(source))
    cluster.exec(mount, script if TRIGGER else ":").ok()
    done = cluster.exec(mount, "sleep 60", "--json", "--time-limit=4")
    promise(done.json.get("timed_out"), done)


def test_a_sleeper_stops_no_clock_that_cannot_read_the_kernels_stack(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base(f"mkdir bin; {compiled(SLEEPER)}")))
    cluster.inside = ["setpriv", "--bounding-set=-sys_admin"] * TRIGGER
    flags = "--json", "--in-place", "--time-limit=4", "--timeout=60"
    done = cluster.enter(mount, "bin/program", *flags)
    promise(done.json.get("timed_out"), done)
