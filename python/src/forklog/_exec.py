"""Runs a command in a lease's container, from any machine.

The host knows a command by its key and its streams by offset, so each call here can be repeated
through any server, and none can start the command again.
"""

import asyncio
import base64
import contextlib
import hashlib
import math
import os
import sys
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, Self, TypedDict

from ._command_streams import FLOW_BYTES, CommandStreams
from ._config import StrPath, check_keywords, key_or_fresh
from ._output import OUTPUT_BYTES_MAX, CompletedCommand, Output, check_limits, conclude, gap
from ._servers import BACKOFF_MAX, PIECE_BYTES_MAX, Series, Servers, encoded, new_series
from ._stalls import ON_DELAY, STALL_MIN, Delay, Stalls
from .errors import Denied, ForklogError, Interrupted, Invalid, KeyReused, Unavailable

Stream = Literal["stdout", "stderr"]
STREAMS: tuple[Stream, Stream] = ("stdout", "stderr")
# More input than this is sent apart, which leaves the first call room for long arguments.
INLINE_INPUT_BYTES_MAX = 64 << 10
# What a host takes the timeout to be. Leaving it out suits hosts that are not yet upgraded.
HOSTS_TIMEOUT = 30
DEFAULT_TERMINAL = (24, 80)
# So much of the input is copied for one stream, which may end at once if the command stops reading.
STREAMED_INPUT_BYTES_MAX = 16 << 20


class StartOptions(TypedDict, total=False):
    """How a command runs in its container. The defaults are the session's, or the image's."""

    env: Mapping[str, str] | None
    """Variables to add to the image's. None of this process's are passed on."""
    cwd: StrPath | None
    user: str | int | None
    """`USER` or `USER:GROUP`, by name or number."""
    image: str | None
    """The base to use as the root, if the workspace is no image. The first command fixes it."""
    time_limit: float | None
    spares_daemons: bool
    """Whether the time limit kills only its process group."""
    kills_daemons: bool
    """Whether its other processes are killed when its first exits."""
    sync: bool
    """Whether to save once it has ended, and give the result a `checkpoint`."""
    no_services: bool
    """Whether it leaves the session's services for a later command to start."""
    output_limit: int
    """The bytes to keep of each stream, from its start and its end."""
    tty: bool | tuple[int, int]
    """Whether it gets a terminal, or that terminal's rows and columns. All output is `stdout`."""
    key: str | None


class ExecOptions(StartOptions, total=False):
    """As `StartOptions`, for a command that is waited for."""

    stdin: bytes
    on_output: Callable[[Stream, bytes], object] | None
    """Gets all output as it arrives. It runs on the client's event loop, so it must not block.

    Once it has had some, `carry_on` repeats the command only if it has a method `rewind`.
    """


class Printed(NamedTuple):
    """What a command has written since the last read."""

    stdout: bytes = b""
    stderr: bytes = b""


class AsyncProcess:
    """A command that is running in a lease's container. Leaving its `with` block kills it.

    The host holds 512 KiB of each stream, and then the command waits until some is read. After
    `Unavailable`, `read` and `wait` can be called again, and `write(b"")` sends what was left.
    """

    def __init__(
        self, servers: Servers, lease: str, words: Sequence[StrPath], options: StartOptions
    ) -> None:
        self._time_limit = options.get("time_limit")
        limit = options.get("output_limit", OUTPUT_BYTES_MAX)
        check_limits(self._time_limit, limit)
        self.key = key_or_fresh(options.get("key"))
        """With it, `start` finds this command again, from any process."""
        self._servers, self._words = servers, words
        self._names = {"lease": lease, "key": self.key}
        self._streams = CommandStreams(servers, self._names)
        self._outputs = {name: Output(limit) for name in STREAMS}
        self._outcome: Mapping[str, Any] | None = None
        # The answer to `exec`, until it is read, and then a read that its caller gave up on.
        self._first: Any = None
        self._polling: asyncio.Task[Any] | None = None
        self._reading, self._writing = asyncio.Lock(), asyncio.Lock()
        self._unsent, self._sent = bytearray(), 0
        self._is_closed = self._has_killed = self._is_left = False
        # A repeated `exec` sends its input again, so only a handle counts its own bytes apart.
        self._writer: dict[str, object] = {}
        # A handle's read outlasts a caller who gives up, and then tells nobody of a loss.
        self._peek: dict[str, bool] = {}
        # All the input of an `exec`, if another caller of its key may bring one too.
        self._whole_input: bytes | None = None
        # How much of each stream it had read before its first silence.
        self._read_before_silence: list[int] | None = None
        # How often a call has failed after a long wait. Past the next, that held up the input.
        self._silences = 0
        self._harmless_silences = math.inf
        # The time in which its calls were failing, and all in which they may have been held up.
        self._failing, self._held = Stalls(), Stalls()
        self._began = self._read_at = time.monotonic()
        self._may_have_started = False

    @property
    def ended(self) -> bool:
        """Whether all of its output has been read, so that `wait` returns at once."""
        return self._outcome is not None

    @property
    def _is_open(self) -> bool:
        """Whether its caller may still want something that only this lease's host has."""
        return not self.ended and not self._is_left

    async def read(self, timeout: float | None = None) -> Printed:
        """Waits for output. There is none if it has `ended`, or after `timeout` seconds."""
        try:
            async with asyncio.timeout(timeout), self._reading:
                while not self.ended:
                    if any(printed := self._take(await self._poll())):
                        return printed
        except TimeoutError:
            pass
        except Interrupted:
            if self._peek:
                # The caller is about to hear of it, so the next command need not.
                with contextlib.suppress(ForklogError):
                    await self._call("exec/read", {f"{name}_offset": 0 for name in STREAMS})
            raise
        return Printed()

    async def __aiter__(self) -> AsyncIterator[Printed]:
        while any(printed := await self.read()):
            yield printed

    async def write(self, data: bytes, *, close: bool = False) -> None:
        """Returns once it has taken `data`, or can no longer read. `close` then ends its input."""
        async with self._writing:
            if data and self._is_closed:
                raise Invalid("the command's input is closed")
            self._unsent += data
            self._is_closed |= close
            is_full = False
            while True:
                while not is_full and await self._stream_input():
                    pass
                piece = b"" if is_full else bytes(self._unsent[:PIECE_BYTES_MAX])
                is_last = self._is_closed and len(piece) == len(self._unsent)
                body = {"offset": self._sent, "data_base64": encoded(piece), "close": is_last}
                silences, harmless = self._silences, self._harmless_silences
                self._harmless_silences = min(silences, harmless)
                written = await self._call("exec/write", body | self._writer)
                if self._silences == silences:
                    self._harmless_silences = harmless
                is_full = written.get("full", False)
                self._note_taken(written["offset"])
                if earlier := self._compare_input(written):
                    is_last = earlier["closed"]
                if not self._unsent and (is_last or not self._is_closed):
                    return

    async def send_signal(self, signal: int) -> None:
        """Signals its first process. With a terminal, writing `b"\\x03"` is Ctrl-C."""
        await self._call("exec/control", {"id": key_or_fresh(None), "signal": int(signal)})

    async def resize(self, rows: int, columns: int) -> None:
        """Changes the size of its terminal."""
        size = {"rows": rows, "columns": columns}
        await self._call("exec/control", {"id": key_or_fresh(None), "terminal": size})

    async def kill(self) -> None:
        """Kills every process that it has started, even if its first has exited."""
        self._has_killed = True
        await self._call("exec/kill", {})

    async def wait(self) -> CompletedCommand:
        """Reads to the end, and returns or raises as `exec` does, with all of the output."""
        await self._follow(None)
        assert self._outcome is not None
        if self._outcome.get("killed") and not self._has_killed:
            killed = Interrupted("the command was killed by a caller")
            killed.code = "killed"
            raise killed
        was_held_up = self._may_have_filled() or self._silences > self._harmless_silences
        # The host stops the clock only for as much of an outage as it sees itself.
        if was_held_up and self._outcome.get("timed_out"):
            why = "a failing server held the command up, and it reached its time limit"
            raise Interrupted(why, "do not score it")
        stdout, stderr = self._outputs.values()
        return conclude(self._words, self._outcome, stdout, stderr, self._time_limit)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        self._stop_polling()
        try:
            if not self.ended:
                await self._servers.finish(self._kill_for_good())
            self._is_left = True
        except Unavailable as failure:
            if error is None:
                raise
            error.add_note(f"the command may still be running: {failure}")

    async def _start(self, options: StartOptions, stdin: bytes | None) -> None:
        """`stdin` is all of its input, or `None` if that comes later."""
        request = _request(self._words, options, stdin)
        if self._time_limit is not None and self._servers.timeout != HOSTS_TIMEOUT:
            request["timeout"] = min(self._servers.timeout, sys.float_info.max)
        series = new_series()
        while True:
            progress = await self._call("exec", request, series)
            # The host waits before it answers, and may still be fetching the image.
            if progress["started"]:
                break
        self._first = progress

    async def _kill_if_abandoned(self, error: BaseException) -> None:
        """After one of our own errors the caller may carry on, or the key may be another's."""
        if not isinstance(error, ForklogError):
            await self.__aexit__(None, error, None)

    async def _follow(self, on_output: Callable[[Stream, bytes], object] | None) -> None:
        def take(index: int, data: bytes) -> None:
            self._outputs[STREAMS[index]].add(data)
            if on_output:
                on_output(STREAMS[index], data)

        while not self.ended:
            # Most commands have ended by the first answer, which then needs no lock and no timeout.
            first, self._first = self._first, None
            printed = await self.read() if first is None else self._take(first)
            for name, data in zip(STREAMS, printed, strict=True):
                if data and on_output:
                    on_output(name, data)
            if max(map(len, printed)) >= FLOW_BYTES and self._streams.are_usable:
                async with self._reading:
                    if not self.ended and self._polling is None:
                        await self._streams.read([len(it) for it in self._outputs.values()], take)

    async def _stream_input(self) -> bool:
        """Returns whether a stream has taken all that it was given."""
        if len(self._unsent) < FLOW_BYTES or not self._streams.are_usable:
            return False
        start, data = self._sent, bytes(memoryview(self._unsent)[:STREAMED_INPUT_BYTES_MAX])
        await self._streams.write(self._writer, start, data, self._note_taken)
        return self._sent >= start + len(data)

    def _note_taken(self, offset: int) -> None:
        taken = min(offset - self._sent, len(self._unsent))
        del self._unsent[:taken]
        self._sent += taken

    async def _poll(self) -> Any:
        if (first := self._first) is not None:
            self._first = None
            return first
        offsets = {f"{name}_offset": len(output) for name, output in self._outputs.items()}
        if (polling := self._polling) is None:
            polling = asyncio.create_task(self._call("exec/read", offsets | self._peek))
            # Nobody may ever take its error.
            polling.add_done_callback(lambda task: task.cancelled() or task.exception())
            self._polling = polling
        # Even a wait for a task that is done gives way, and so to a timeout of 0.
        if not polling.done():
            await asyncio.wait([polling])
        self._polling = None
        return polling.result()

    def _stop_polling(self) -> None:
        if polling := self._polling:
            self._polling = None
            polling.cancel()

    def _compare_input(self, answer: Any) -> Any:
        """Returns what `answer` says of the input that the command has been given."""
        earlier, whole = answer.get("earlier_input"), self._whole_input
        if earlier and whole is not None:
            own = whole if earlier["closed"] else memoryview(whole)[: earlier["bytes"]]
            if encoded(hashlib.sha256(own).digest()) != earlier["sha256_base64"]:
                raise KeyReused(f"the key {self.key!r} was first used with another input")
        return earlier

    def _take(self, progress: Any) -> Printed:
        self._compare_input(progress)
        parts = []
        for name, output in self._outputs.items():
            piece = progress[name]
            data = base64.b64decode(piece["data_base64"]) if piece["data_base64"] else b""
            if dropped := piece["offset"] - len(output):
                output.skip_to(piece["offset"])
            if data:
                output.add(data)
            parts.append(gap(dropped) + data)
        self._outcome = outcome = progress["outcome"]
        if outcome:
            outcome["left_behind"] = progress.get("left_behind")
        if outcome and (lost := self._settle_delays(progress.get("ran_seconds", 0))):
            outcome["outage_seconds"] = max(outcome.get("outage_seconds", 0), round(lost, 3))
        return Printed(*parts)

    def _settle_delays(self, ran: float) -> float:
        """A read waits anyway while its command runs, so it has lost no more than the rest."""
        held = min(self._held.seconds, self._read_at - self._began - ran)
        if held < STALL_MIN:
            return self._failing.seconds
        if (on_delay := ON_DELAY.get()) is not None:
            on_delay(held, Delay.HELD)
        return max(held, self._failing.seconds)

    async def _kill_for_good(self) -> None:
        """A kill that is not confirmed is sent again for as long as the client is open."""

        async def insist() -> None:
            with contextlib.suppress(ForklogError):
                while True:
                    await asyncio.sleep(BACKOFF_MAX)
                    with contextlib.suppress(Unavailable):
                        await self._servers.call_unnoticed("exec/kill", self._names)
                        return

        try:
            await self.kill()
        except Unavailable:
            self._servers.cancel_at_close(asyncio.create_task(insist()))
            raise
        except ForklogError:
            pass  # Its lease has ended, or the caller has just had the same refusal.

    async def _call(self, name: str, body: Mapping[str, Any], series: Series | None = None) -> Any:
        lost, outer = 0.0, ON_DELAY.get()

        def note_delay(seconds: float, delay: Delay) -> None:
            nonlocal lost
            lost += seconds
            self._may_have_started |= delay is Delay.FAILING
            self._silences += lost >= STALL_MIN
            self._held.add(seconds)
            if delay is Delay.FAILING:
                self._failing.add(seconds)
                if outer is not None:
                    outer(seconds, delay)

        token, body = ON_DELAY.set(note_delay), {**self._names, **body}
        try:
            answer = await self._servers.call(name, body, long=True, series=series)
        except Denied as denial:
            if not self._may_have_started:
                raise
            # That kind would tell its caller that the command has not started.
            failure = Unavailable(f"the command may be running, but {denial.message}", denial.hint)
            failure.key = self.key
            raise failure from denial
        finally:
            ON_DELAY.reset(token)
        self._may_have_started = True
        if name in ("exec", "exec/read"):
            self._read_at = time.monotonic()
            if self._silences and self._read_before_silence is None:
                self._read_before_silence = [len(it) for it in self._outputs.values()]
        return answer

    def _may_have_filled(self) -> bool:
        """Whether a silence may have let its output fill up.

        What was waiting then need not come in one piece: the answer that was held up may have left
        with part of it, and a stream may bring the rest.
        """
        pairs = zip(self._outputs.values(), self._read_before_silence or [], strict=False)
        return any(len(output) - before >= PIECE_BYTES_MAX for output, before in pairs)


async def start(
    servers: Servers, lease: str, words: Sequence[StrPath], options: StartOptions
) -> AsyncProcess:
    check_keywords(options, StartOptions)
    process = AsyncProcess(servers, lease, words, options)
    try:
        await process._start(options, None)
    except BaseException as error:
        await process._kill_if_abandoned(error)
        raise
    process._writer, process._peek = {"writer": key_or_fresh(None)}, {"peek": True}
    return process


async def execute(
    servers: Servers,
    lease: str,
    words: Sequence[StrPath],
    options: ExecOptions,
    key: str | None = None,
) -> CompletedCommand:
    """`key` stands in for that of `options`, without which no other caller can have the command."""
    check_keywords(options, ExecOptions)
    process = AsyncProcess(
        servers, lease, words, options if key is None else options | {"key": key}
    )
    stdin = options.get("stdin", b"")
    is_inline = len(stdin) <= INLINE_INPUT_BYTES_MAX
    try:
        await process._start(options, stdin if is_inline else None)
        if is_inline:
            await process._follow(options.get("on_output"))
        else:
            if options.get("key") is not None:
                process._whole_input, process._writer = stdin, {"exact": True}
            process._compare_input(process._first)
            await _follow_and_feed(process, options)
    except BaseException as error:
        await process._kill_if_abandoned(error)
        raise
    return await process.wait()


async def _follow_and_feed(process: AsyncProcess, options: ExecOptions) -> None:
    reader = asyncio.create_task(process._follow(options.get("on_output")))
    writer = asyncio.create_task(process.write(options["stdin"], close=True))
    try:
        await asyncio.wait([reader, writer], return_when=asyncio.FIRST_COMPLETED)
        if not reader.done():
            writer.result()
        await reader
    finally:
        reader.cancel()
        writer.cancel()
        process._stop_polling()
        await asyncio.gather(reader, writer, return_exceptions=True)


def _request(
    words: Sequence[StrPath], options: StartOptions, stdin: bytes | None
) -> dict[str, Any]:
    cwd, user = options.get("cwd"), options.get("user")
    command, env = [os.fspath(word) for word in words], dict(options.get("env") or {})
    for text in [*command, *env, *env.values()]:
        try:
            text.encode()
        except UnicodeEncodeError:
            raise Invalid(f"{text!a} is not UTF-8", "send such bytes as `stdin`") from None
    request: dict[str, Any] = {
        "command": command,
        "env": env,
        "cwd": None if cwd is None else os.fspath(cwd),
        "user": None if user is None else str(user),
        "image": options.get("image"),
        "time_limit": options.get("time_limit"),
        "stdin_open": stdin is None,
    }
    # An input that happens to be empty is still a pipe, and not `/dev/null`.
    if "stdin" in options:
        request["stdin_base64"] = encoded(stdin or b"")
    if options.get("spares_daemons"):
        request["spares_daemons"] = True
    if options.get("kills_daemons"):
        request["kills_daemons"] = True
    if options.get("sync"):
        request["sync"] = True
    if options.get("no_services"):
        request["no_services"] = True
    if tty := options.get("tty"):
        rows, columns = DEFAULT_TERMINAL if tty is True else tty
        request["terminal"] = {"rows": rows, "columns": columns}
    return request
