"""Runs `forklog enter`, and collects a command's output and outcome.

The outcome comes through a pipe of its own, because a command can exit with any code and print
anything. The end of the output says nothing either, since a background process may keep its pipes
open for as long as the lease lasts.
"""

import array
import asyncio
import contextlib
import fcntl
import json
import os
import select
import subprocess
import termios
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

from ._config import StrPath
from .errors import Invalid, TimedOut, Unavailable, from_json

OUTPUT_BYTES_MAX = 16 << 20
READ_BYTES = 1 << 16
# `enter` keeps the time limit itself. This is for one that is stopped or stuck.
TIME_LIMIT_GRACE = 10.0
# A frozen host can keep even a killed process from ending.
EXIT_TIMEOUT = 2.0


class CompletedCommand(subprocess.CompletedProcess[bytes]):
    """A command that ran to its own end, under a lease that was not known to be lost."""

    truncated: bool = False
    """Whether the middle of `stdout` or `stderr` was left out."""


class _Output:
    """A pipe, of which the first and the last bytes are kept."""

    def __init__(self, limit: int, cleanup: contextlib.ExitStack) -> None:
        self._head, self._tail = bytearray(), bytearray()
        self._head_max, self._tail_max = limit // 2, limit - limit // 2
        self.dropped = 0
        self.reader, self.writer = os.pipe()
        cleanup.callback(os.close, self.reader)
        # A command that runs as another user could otherwise not open /dev/stdout.
        os.fchmod(self.writer, 0o666)

    def read(self, size: int = READ_BYTES) -> bytes:
        part = os.read(self.reader, size)
        room = self._head_max - len(self._head)
        self._head += part[:room]
        self._tail += part[room:]
        excess = max(len(self._tail) - self._tail_max, 0)
        del self._tail[:excess]
        self.dropped += excess
        return part

    def finish(self) -> bytes:
        """Takes what the pipe holds now, and no more, since a writer may never stop."""
        waiting = array.array("i", [0])
        fcntl.ioctl(self.reader, termios.FIONREAD, waiting)
        self.read(waiting[0])
        gap = b"\n[forklog left out %d bytes]\n" % self.dropped if self.dropped else b""
        return b"".join((self._head, gap, self._tail))

    def discard_the_rest(self) -> None:
        """Keeps SIGPIPE from a background process, which may outlive this one."""
        poll = select.poll()
        poll.register(self.reader, select.POLLHUP)
        if not poll.poll(0):
            sink = subprocess.DEVNULL
            script = ["/bin/sh", "-c", "exec 3<&0; cat <&3 &"]
            subprocess.call(
                script, stdin=self.reader, stdout=sink, stderr=sink, start_new_session=True
            )


@contextlib.contextmanager
def _watching(descriptor: int, on_ready: Callable[[], bool]) -> Iterator[asyncio.Event]:
    """Calls `on_ready` whenever there is something to read. The event is set once it is false."""
    loop, ended = asyncio.get_running_loop(), asyncio.Event()

    def ready() -> None:
        if not on_ready():
            loop.remove_reader(descriptor)
            ended.set()

    loop.add_reader(descriptor, ready)
    try:
        yield ended
    finally:
        loop.remove_reader(descriptor)


async def _wait(event: asyncio.Event, seconds: float | None) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()


async def _reap(process: subprocess.Popen[bytes]) -> None:
    if process.poll() is None:
        pidfd = os.pidfd_open(process.pid)
        try:
            with _watching(pidfd, lambda: False) as exited:
                await _wait(exited, EXIT_TIMEOUT)
        finally:
            os.close(pidfd)
            process.poll()


def _input(data: bytes, cleanup: contextlib.ExitStack) -> int:
    """A file in memory needs nobody to feed it."""
    if not data:
        return subprocess.DEVNULL
    file = cleanup.enter_context(os.fdopen(os.memfd_create("stdin"), "w+b"))
    file.write(data)
    file.seek(0)
    return file.fileno()


async def run(
    enter: Sequence[str],
    words: Sequence[StrPath],
    stdin: bytes,
    env: Mapping[str, str] | None,
    time_limit: float | None,
    output_limit: int,
) -> CompletedCommand:
    """`enter` is the program and its flags, which this adds to."""
    if output_limit < 0:
        raise Invalid(f"an output limit cannot be {output_limit}")
    if time_limit is not None and time_limit <= 0:
        raise TimedOut("no time was left to start the command")
    with contextlib.ExitStack() as cleanup:
        with contextlib.ExitStack() as given:
            pipes = []
            for limit in (output_limit, output_limit, READ_BYTES):
                pipes.append(_Output(limit, cleanup))
                given.callback(os.close, pipes[-1].writer)
            stdout, stderr, outcome = pipes
            flags = [] if time_limit is None else [f"--time-limit={time_limit}"]
            process = subprocess.Popen(  # noqa: ASYNC220 (asyncio would add a thread for each)
                [*enter, *flags, f"--outcome-fd={outcome.writer}", "--", *words],
                stdin=_input(stdin, given),
                stdout=stdout.writer,
                stderr=stderr.writer,
                pass_fds=[outcome.writer],
                env=env,
                start_new_session=True,
            )
        try:
            with (
                _watching(stdout.reader, lambda: bool(stdout.read())),
                _watching(stderr.reader, lambda: bool(stderr.read())),
                _watching(outcome.reader, lambda: outcome.read()[-1:] not in b"\n") as told,
            ):
                await _wait(told, None if time_limit is None else time_limit + TIME_LIMIT_GRACE)
        finally:
            if not told.is_set():
                process.kill()  # This ends every process of the command.
            await _reap(process)
        done = CompletedCommand(words, process.returncode, stdout.finish(), stderr.finish())
        done.truncated = bool(stdout.dropped or stderr.dropped)
        stdout.discard_the_rest()
        stderr.discard_the_rest()
        said = json.loads(outcome.finish() or "{}") if told.is_set() else {"timed_out": True}
    return _interpret(said, done, time_limit)


def _interpret(
    outcome: dict[str, Any], done: CompletedCommand, time_limit: float | None
) -> CompletedCommand:
    if warning := outcome.get("warning"):
        warnings.warn(warning, RuntimeWarning, stacklevel=1)
    if "error" in outcome:
        raise from_json(outcome["error"])
    if outcome.get("timed_out"):
        message = f"the command was killed after {time_limit} s"
        raise TimedOut(message, done.stdout, done.stderr, done.truncated)
    if "exit" not in outcome:
        kind = Invalid if done.returncode == 2 else Unavailable
        said = done.stderr[-1000:].decode(errors="replace").strip()
        raise kind(f"`forklog enter` ended with {done.returncode} and gave no outcome: {said}")
    done.returncode = outcome["exit"]
    return done
