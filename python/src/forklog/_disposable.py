"""A session that lasts for one trial of Harbor or one sample of Inspect.

Tasks and their rewards were made under Docker, so it starts as their containers do: with the task's
limits, variables and user, its entrypoint running, and its health check passed.

A failure that is forklog's must never become a score. Agents and frameworks catch exceptions and
carry on, so the first such failure is kept, and every later call raises it again.
"""

import asyncio
import contextlib
import dataclasses
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Self, Unpack

from ._config import key_or_fresh
from ._exec import ExecOptions
from ._output import CompletedCommand
from .client import AsyncClient, LimitOptions
from .errors import (
    Corrupt,
    Fenced,
    Internal,
    Interrupted,
    Invalid,
    KeyReused,
    NotFound,
    TimedOut,
    Unavailable,
)
from .models import BaseInfo, Healthcheck, ImageInfo
from .workspace import AsyncWorkspace

# Both frameworks may block their event loop for a while, and with it the renewals.
TTL = 600.0
LABEL_BYTES_MAX = 128
OURS = (Corrupt, Fenced, Internal, Interrupted, Unavailable)
READY = "forklog: the entrypoint has finished"
# It keeps a container up as `sleep infinity` does, and also shows that the entrypoint got this far.
IDLE = ("sh", "-c", f"echo '{READY}'; sleep infinity")
# Docker waits for no entrypoint, but its own start takes a second or so, and tasks rely on that.
# One that never runs its command, as a supervisor does not, costs the whole of the first wait.
ENTRYPOINT_WAIT, COMMAND_WAIT = 10.0, 1.0
HEALTH_POLL_INTERVAL = 0.5
MESSAGE_BYTES_MAX = 4096
# An agent that runs out of time is scored, unless outages took this many seconds of it.
WAITED_MIN = 1.0


class CannotStart(RuntimeError):
    """The container is not as its task needs it, so the task must not be scored."""


@dataclasses.dataclass(frozen=True)
class Container:
    """What a task asks for. `None` stands for what its image says."""

    base: str
    limits: LimitOptions = dataclasses.field(default_factory=LimitOptions)
    architecture: str | None = None
    entrypoint: Sequence[str] | None = None
    command: Sequence[str] | None = IDLE
    env: Mapping[str, str] = dataclasses.field(default_factory=dict)
    user: str | None = None
    workdir: str | None = None
    healthcheck: Healthcheck | None = None


class DisposableSession:
    def __init__(self, client: AsyncClient, workspace: AsyncWorkspace) -> None:
        self._client = client
        self._main: asyncio.Task[CompletedCommand] | None = None
        self._failure: Exception | None = None
        self._cancelled: list[tuple[tuple[str, ...], ExecOptions]] = []
        self._waited = 0.0
        self.workspace = workspace
        self.on_failure: Callable[[Exception], object] | None = None

    @classmethod
    async def start(cls, wanted: Container, labels: Mapping[str, str], ttl: float = TTL) -> Self:
        """Starts a new session on any host of the cluster that `FORKLOG_URL` names."""
        client, session, started = AsyncClient(), None, None
        fitted = {
            name: value.encode()[:LABEL_BYTES_MAX].decode(errors="ignore")
            for name, value in labels.items()
        }
        try:
            found = await _find_or_pull(client, wanted)
            if found.image is None:
                raise CannotStart(f"the base {wanted.base} is not a container image")
            if wanted.architecture and found.image.architecture not in (None, wanted.architecture):
                message = f"is for {found.image.architecture}, and not for {wanted.architecture}"
                raise CannotStart(f"the image {wanted.base} {message}")
            session = await client.create(found.base, labels=fitted, **wanted.limits)
            started = cls(client, await client.resume(session, host="any", ttl=ttl))
            await started._boot(wanted, found.image)
        except BaseException:
            async with client:
                if started is not None:
                    await started._stop_main()
                if session is not None:
                    await client.delete(session, force=True)
            raise
        return started

    async def end(self, *, keep: bool = False) -> None:
        """Deletes the session, or pauses it so that it can be looked at or resumed."""
        async with self._client:
            await self._stop_main()
            if keep:
                await self.workspace.pause()
            else:
                await self._client.delete(self.workspace.session, force=True)

    @contextlib.contextmanager
    def guarded(self) -> Iterator[AsyncWorkspace]:
        """Every use of the workspace goes through this."""
        self.check()
        try:
            yield self.workspace
        except (*OURS, CannotStart) as failure:
            self._failure = self._failure or failure
            if self.on_failure is not None:
                self.on_failure(failure)
            raise

    def check(self) -> None:
        if self._failure is not None:
            raise self._failure

    async def exec(self, *words: str, **options: Unpack[ExecOptions]) -> CompletedCommand:
        with self.guarded() as workspace:
            await self._judge_cancelled()
            options["key"] = key_or_fresh(None)
            try:
                done = await workspace.exec(*words, **options)
            except asyncio.CancelledError:
                self._cancelled.append((words, options))
                raise
            self._waited += done.waited_seconds
            return done

    async def require(self, *words: str, **options: Unpack[ExecOptions]) -> bytes:
        """Runs a command without which the task cannot be scored, and returns its output."""
        with self.guarded():
            try:
                done = await self.exec(*words, **options)
            except Invalid as refusal:
                raise CannotStart(f"the container cannot run {words[0]}: {refusal}") from refusal
            if done.returncode != 0:
                raise CannotStart(f"the container cannot run {words[0]}: {_describe(done)}")
            return done.stdout

    async def _judge_cancelled(self) -> None:
        """A framework cancels a command at the agent's time limit, which no outage puts off."""
        while self._cancelled:
            words, options = self._cancelled.pop()
            # The first kill may not have arrived. After this one, the key only gives the outcome.
            names = {"lease": self.workspace.lease, "key": options["key"]}
            await self._client._call("exec/kill", names)
            with contextlib.suppress(Invalid, KeyReused, TimedOut):
                self._waited += (await self.workspace.exec(*words, **options)).waited_seconds
            if self._waited >= WAITED_MIN:
                raise Interrupted(f"the agent's time ran out after an outage of {self._waited} s")

    async def _boot(self, wanted: Container, image: ImageInfo) -> None:
        if wanted.workdir:
            await self.require("mkdir", "-p", "--", wanted.workdir, user=0, cwd="/")
        options = ExecOptions(env=wanted.env, user=wanted.user, cwd=wanted.workdir)
        await self.require("/bin/sh", "-c", ":", **options)
        # As in Docker, an entrypoint of the task's own also drops the image's command.
        entrypoint, command = wanted.entrypoint, wanted.command
        if command is None:
            command = image.cmd if entrypoint is None else None
        words = [
            *((image.entrypoint if entrypoint is None else entrypoint) or ()),
            *(command or ()),
        ]
        if words and tuple(words) != IDLE:
            await self._start_main(words, options)
        if healthcheck := wanted.healthcheck or image.healthcheck:
            await self._wait_until_healthy(healthcheck, options)
        if self._main is not None and self._main.done():
            raise CannotStart(f"its first command, {words}, {_describe(self._main.result())}")

    async def _start_main(self, words: list[str], options: ExecOptions) -> None:
        ready, tails = asyncio.Event(), dict[str, bytes]()

        def watch(stream: str, data: bytes) -> None:
            seen = tails.get(stream, b"") + data
            tails[stream] = seen[-len(READY) - 1 :]
            # A script that traces its commands prints the words too, with no line break after them.
            if f"{READY}\n".encode() in seen:
                ready.set()

        options = options | {"on_output": watch, "output_limit": MESSAGE_BYTES_MAX}
        self._main = asyncio.create_task(self.exec(*words, **options))
        self._main.add_done_callback(lambda _: ready.set())
        is_idle = tuple(words[-len(IDLE) :]) == IDLE
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(ready.wait(), ENTRYPOINT_WAIT if is_idle else COMMAND_WAIT)

    async def _stop_main(self) -> None:
        if self._main is not None:
            self._main.cancel()
            await asyncio.gather(self._main, return_exceptions=True)

    async def _wait_until_healthy(self, check: Healthcheck, options: ExecOptions) -> None:
        """It asks more often than Docker does, and gives up no sooner."""
        match check.test:
            case ["CMD", *words]:
                pass
            case ["CMD-SHELL", *script]:
                words = ["/bin/sh", "-c", *script]
            case _:
                return
        deadline = time.monotonic() + check.start_period + check.retries * check.interval
        options = options | {"time_limit": check.timeout, "output_limit": MESSAGE_BYTES_MAX}
        tries = 0
        while self._main is None or not self._main.done():
            try:
                done = await self.exec(*words, **options)
                if done.returncode == 0:
                    return
                outcome = _describe(done)
            except TimedOut as timeout:
                outcome = str(timeout)
            tries += 1
            if tries >= check.retries and time.monotonic() > deadline:
                raise CannotStart(f"the container is not healthy: {outcome}")
            await asyncio.sleep(HEALTH_POLL_INTERVAL)


async def _find_or_pull(client: AsyncClient, wanted: Container) -> BaseInfo:
    """As under Docker, a name that the cluster has is not looked up in its registry again."""
    try:
        return await client.show_base(wanted.base)
    except NotFound:
        pulled = await client.pull(wanted.base, platform=wanted.architecture)
        return await client.show_base(pulled.base)


def _describe(done: CompletedCommand) -> str:
    said = (done.stderr or done.stdout)[-MESSAGE_BYTES_MAX:].decode(errors="replace").strip()
    return f"exited with {done.returncode}: {said}"
