"""A process that waits in `splice` holds its pipe's lock, and must hold up nothing else."""

import asyncio
import os
import signal
import subprocess
from pathlib import Path

import pytest

import forklog
from harness import BINARY, PATIENCE, Cluster, eventually, promise, sh, within
from harness.processes import shim_of

# It locks a pipe for ever, with more in it than one read takes.
LOCKER = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>
static char data[500000];
int main(int count, char **words) {
    int quiet[2], pipe = open(words[1], O_WRONLY);
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, quiet)) return 1;
    if (fcntl(pipe, F_SETPIPE_SZ, 1 << 20) < 0 || write(pipe, data, sizeof data) < 0) return 2;
    splice(quiet[0], 0, pipe, 0, 1, 0);
    return 3;
}
"""


@pytest.fixture
def locker(cluster: Cluster) -> Path:
    Path("locker.c").write_text(LOCKER)
    sh("gcc -static -o locker locker.c", Path())
    return Path("locker").resolve()


@pytest.mark.parametrize("stream", ["stdin", "stdout"])
def test_a_command_that_locks_a_pipe_is_timed_out(
    cluster: Cluster, locker: Path, stream: str
) -> None:
    mount = cluster.container(f"cp {locker} bin")
    with (
        cluster.client() as client,
        pytest.raises(forklog.TimedOut) as raised,
    ):
        client.exec(mount.lease, "locker", f"/dev/{stream}", stdin=b"unread", time_limit=3)
    # A busy machine may not have got as far as the write.
    promise(len(raised.value.stdout) in (0, 500_000))


def test_a_daemon_that_locks_a_pipe_holds_up_no_command_and_ends_with_its_lease(
    cluster: Cluster, locker: Path
) -> None:
    mount = cluster.container(f"cp {locker} bin")
    is_running = f"pgrep -f '^locker /dev/stdout {locker}' || :"
    promise(cluster.exec(mount, f"locker /dev/stdout {locker} & exit 7").code == 7)
    eventually(lambda: sh(is_running, Path()))
    promise(cluster.exec(mount, "echo next").out == "next\n")
    cluster.call("pause", mount.lease)
    eventually(lambda: not sh(is_running, Path()))


def test_a_killed_shim_dies_although_a_pipe_is_locked(cluster: Cluster, locker: Path) -> None:
    mount = cluster.container(f"cp {locker} bin")
    shim = shim_of(cluster, mount)
    is_locked = "until grep -q unix /proc/$!/wchan; do usleep 10000; done"
    script = f"exec 3<&0; locker /dev/fd/3 {locker} & {is_locked}; echo; wait"
    caller = cluster.start("exec", mount.lease, "--", "sh", "-c", script, stdin=subprocess.PIPE)
    assert caller.stdin and caller.stdout and caller.stdout.readline()
    # This comes after the lock is taken, so the shim is sure to wait for that.
    os.write(caller.stdin.fileno(), b"input")
    eventually(lambda: b"D" in sh(f"ps -Lo state= -p {shim}", Path()))
    os.kill(shim, signal.SIGKILL)
    find = f"pgrep -f '^locker /dev/fd/3 {locker}' || :"
    has_died = within(PATIENCE, lambda: not sh(find, Path()))
    for pid in sh(find, Path()).split():
        os.kill(int(pid), signal.SIGKILL)
    promise(has_died)
    promise(within(PATIENCE, lambda: cluster.exec(mount, "true").code == 0))


def test_a_locked_pipe_under_run_blocks_no_event_loop(
    cluster: Cluster, locker: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("FORKLOG_BIN", str(BINARY))
    session = cluster.create(cluster.base(f"cp {locker} ."))

    async def main() -> None:
        async with (
            forklog.AsyncClient(cluster.url, token=cluster.admin_token) as client,
            await client.resume(session) as workspace,
        ):
            done = await workspace.run("sh", "-c", "./locker /dev/stdout & exit 7")
            promise((done.returncode, done.output_open) == (7, True), done.stderr)
            promise((await workspace.run("echo", "next")).stdout == b"next\n")

    asyncio.run(main())
