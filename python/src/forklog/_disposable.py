"""A session that lasts for one trial of Harbor or one sample of Inspect.

Tasks and their rewards were made under Docker, so it starts as their containers do: with the task's
limits, variables and user, its entrypoint running, and its health check passed.
"""

import asyncio
import contextlib
import dataclasses
import math
import os
import time
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterator,
    Mapping,
    Sequence,
)
from pathlib import PurePosixPath
from signal import SIGKILL
from typing import Any, Self, TypeVar, Unpack, cast

import anyio

from . import _recipes, _shared_client
from ._config import is_switched_on, key_or_fresh
from ._disturbance import Disturbance, EntrypointEnded
from ._exec import ExecOptions
from ._history import Kind
from ._output import CompletedCommand
from ._queue import GIVEN_UP, trial_wait
from ._stalls import ON_DELAY
from ._startup import StartupOptions, start_services
from ._task_startup import ENTRYPOINT, recordable
from ._unsaved_places import PlacesAtStart
from .client import AsyncClient, LimitOptions
from .errors import (
    Fenced,
    ForklogError,
    Interrupted,
    Invalid,
    NotFound,
    TimedOut,
    Unavailable,
    Usage,
    afresh,
)
from .models import BaseInfo, Healthcheck, ImageInfo, Move, Point, ProcessInfo, Service, ServiceList
from .workspace import AsyncWorkspace, Fsync

T = TypeVar("T")

# Both frameworks may block their event loop for a while, and with it the renewals.
TTL = 600.0
# A trial that can move leaves a silent host after 8 s all the same. Any other loses least by
# waiting.
HOST_TIMEOUT = 60.0
LABEL_BYTES_MAX = 128
READY = "forklog-entrypoint-has-finished"
# A script that begins so shows that the entrypoint has reached its idle command. That then ignores
# the usual signals, which would reach it under an init or under gVisor.
BEFORE_IDLING = f"echo {READY};trap '' HUP INT QUIT USR1 USR2 ALRM TERM;"
# With its input open, a shell waits for ever.
SHELLS = ("sh", "bash", "/bin/sh", "/bin/bash")
# Docker waits for no entrypoint, but its own start takes a second or so, and tasks rely on that.
# One that never runs its command, as a supervisor does not, costs the whole of the first wait.
ENTRYPOINT_WAIT, COMMAND_WAIT = 10.0, 1.0
# `docker run`, unlike Compose, waits for no health check.
NO_HEALTHCHECK = {"test": ["NONE"]}
HEALTH_POLL_INTERVAL = 0.5
MESSAGE_BYTES_MAX = 4096
HOSTS = "/etc/hosts"
HOSTS_BYTES_MAX = 1 << 20
# The agent may have replaced the programs that read and write `/etc/hosts`.
HOSTS_TIME_LIMIT = 30.0
SIGNAL_INTERVAL = 1.0
# A command can stop its wrapper, which is then killed.
WRAPPER_WAIT = 10.0
# A lease takes 64, and its refusal of more would let an agent void its score.
COMMANDS_AT_ONCE = 60


def idling(*words: str) -> tuple[str, ...]:
    """The script has no spaces, since some entrypoints split their arguments again."""
    # The shell stays to reap orphans, as `sleep` would not. A SIGKILL to that does not end it.
    idle = " ".join(words)
    return "sh", "-c", f"{BEFORE_IDLING}{idle};exec {idle}".replace(" ", "${IFS}")


IDLE = idling("sleep", "infinity")


class CannotStart(RuntimeError):
    """The container is not as its task needs it, so the task must not be scored."""


class Ended(RuntimeError):
    """The caller has stopped or replaced this session, which is no disturbance."""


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
    healthcheck: Mapping[str, Any] = dataclasses.field(default_factory=dict)
    """Each of these fields takes the place of the image's, as in Docker."""
    tty: bool = False
    stdin_open: bool = False
    has_init: bool = False
    """Whether process 1 is an init, and not the entrypoint."""
    recipe: _recipes.Recipe | None = None
    """It is built unless the cluster has `base`, which may then be empty."""
    pulls_first: bool = False
    """Whether the recipe is only for the case that the registry lacks `base` too."""
    volumes: Sequence[str] = ()
    """Directories that Docker would mount, which any user can write to before anything runs."""
    commands_workdir: str | None = None
    """Where the task's commands run, if that is not where its entrypoint does."""
    written: str = ""
    """The text of the task's own file. What is not in it may be a secret, and is never recorded."""

    @property
    def options(self) -> ExecOptions:
        return ExecOptions(env=self.env, user=self.user, cwd=self.workdir)


@dataclasses.dataclass(frozen=True)
class Probe:
    """A health check, and how its command runs."""

    check: Healthcheck
    options: ExecOptions


class DisposableSession:
    def __init__(
        self,
        client: AsyncClient,
        workspace: AsyncWorkspace,
        image: ImageInfo,
        wanted: Container,
        disturbance: Disturbance,
    ) -> None:
        self.client, self.workspace, self.image = client, workspace, image
        self.disturbance = disturbance
        self.save_seconds = 0.0
        """For how long its commands have waited for saves."""
        self._turns = asyncio.Semaphore(COMMANDS_AT_ONCE)
        # Stalls do not count until the task's own processes run.
        self._stalled, self._stalled_before = 0.0, math.inf
        self._main: asyncio.Task[None] | None = None
        self._wanted, self._entrypoint = wanted, _entrypoint(wanted, image)
        self.has_entrypoint = self._entrypoint is not None
        inherited = image.healthcheck or Healthcheck(test=[])
        self.probes = [Probe(inherited.model_copy(update=wanted.healthcheck), wanted.options)]
        """Each lease whose services start passes these before its first turn."""
        self._places_at_start = PlacesAtStart(self.exec)
        self.has_ended, self._is_over = False, asyncio.Event()
        self._is_running = False
        self._is_fork = self._is_settling = self._has_restarted = False
        self._is_scored = True
        self._entrypoints_end: EntrypointEnded | None = None
        self.on_move: Callable[[Move], object] | None = None
        """It is told of each move of this session, and of its later forks."""
        self._patiences: dict[asyncio.Timeout, float] = {}
        workspace._mover.on_move = self._go_on
        workspace._mover.while_saving = disturbance.saving
        workspace._mover.activate()

    @classmethod
    async def start(
        cls,
        wanted: Container,
        labels: Mapping[str, str],
        ttl: float = TTL,
        disturbance: Disturbance | None = None,
        fsync: Fsync | None = None,
        *,
        is_verifier: bool = False,
        carry_on: bool | None = None,
        on_move: Callable[[Move], object] | None = None,
    ) -> Self:
        """Starts a new session on any host of the cluster that `FORKLOG_URL` names."""
        fsync, disturbance = fsync or _default_fsync(), disturbance or Disturbance()
        wait = trial_wait(for_running_trial=is_verifier, holds=disturbance.scored_leases)
        if carry_on is None:
            carry_on = is_switched_on("FORKLOG_CARRY_ON", default=False)
        fitted = {
            name: value.encode()[:LABEL_BYTES_MAX].decode(errors="ignore")
            for name, value in labels.items()
        }
        creating: asyncio.Task[str] | None = None
        started: Self | None = None

        async def undo() -> None:
            if started is not None:
                await started.workspace._mover.stop()
                await started._stop_tasks()
                client._renewals.stop(started.workspace.lease)
            # Only the answer tells which session there is to delete.
            if creating is not None:
                await asyncio.wait([creating])
                if creating.exception() is None:
                    await client.delete(creating.result(), force=True)

        client = _shared_client.acquire()
        try:
            found = await _find_or_make(client, wanted)
            if found.image is None:
                raise CannotStart(f"the base {wanted.base} is not a container image")
            if wanted.architecture and found.image.architecture not in (None, wanted.architecture):
                message = f"is for {found.image.architecture}, and not for {wanted.architecture}"
                raise CannotStart(f"the image {wanted.base} {message}")
            startup = _recorded(wanted, found.image)
            limits = with_host_addresses(wanted.limits) | {"sealed": fsync is None}
            create = client.create(found.base, labels=fitted, **startup, **limits)
            creating = asyncio.create_task(create)
            session = await asyncio.shield(creating)
            with disturbance.clock.stopped():
                workspace = await client.resume(
                    session,
                    host="any",
                    wait=wait,
                    ttl=ttl,
                    fsync=fsync or "wait",
                    host_timeout=HOST_TIMEOUT,
                    carry_on=carry_on,
                )
            started = cls(client, workspace, found.image, wanted, disturbance)
            started.on_move = on_move
            if not is_verifier:
                disturbance.scored_leases = [workspace.lease]
            await started._boot(wanted)
        except BaseException:
            await clean_up(client, undo())
            raise
        started._is_running = True
        return started

    async def spawn(
        self, at: Point, count: int, *, entrypoint: bool, hosts: bytes | None
    ) -> "list[DisposableSession]":
        """Forks of `at` that have this session's limits, labels and disturbance."""
        own, forks = self.workspace, list[DisposableSession]()
        recorded = _recorded(self._wanted, self.image) if entrypoint else StartupOptions()
        services = recorded.get("services") or {ENTRYPOINT: None}
        changes = StartupOptions(services=services, first=recorded.get("first"))
        holds = [own.lease, *self.disturbance.scored_leases]
        wait, given_up = trial_wait(for_running_trial=True, holds=holds), asyncio.Event()

        async def mount() -> None:
            GIVEN_UP.set(given_up)
            terms = dataclasses.asdict(own._terms)
            for child in await self.client.spawn(at, count, wait=wait, **terms, **changes):
                client = _shared_client.acquire()
                fork = DisposableSession(client, child, self.image, self._wanted, self.disturbance)
                fork.on_move, fork.probes = self.on_move, self.probes
                forks.append(fork)

        async def undo(mounting: asyncio.Task[None], boots: list[asyncio.Task[None]]) -> None:
            given_up.set()
            for boot in boots:
                boot.cancel()
            await asyncio.gather(mounting, *boots, return_exceptions=True)
            await asyncio.gather(*(it.end() for it in forks), return_exceptions=True)

        with self.watching():
            mounting, boots = asyncio.create_task(mount()), list[asyncio.Task[None]]()
            try:
                await asyncio.shield(mounting)
                boots += (asyncio.create_task(it._boot_fork(entrypoint, hosts)) for it in forks)
                await asyncio.gather(*boots)
                self.disturbance.check()
            except BaseException as failure:
                # Only other trials can have kept a call waiting until it was refused.
                if isinstance(failure, Invalid) and failure._has_queued:
                    self._record(CannotStart(f"its forks have found no room: {failure}"))
                await clean_up(_shared_client.acquire(), undo(mounting, boots))
                raise
        return forks

    def become_scored(self) -> None:
        """A fork that takes the place of the trial's own session answers for the trial from now."""
        self._is_scored, self.disturbance.scored_leases = True, [self.workspace.lease]
        if self._entrypoints_end is not None:
            self._record(self._entrypoints_end)

    async def survey(self) -> tuple[list[ProcessInfo], tuple[str, ...]]:
        """Its processes, and the unsaved places that it has written to since it started."""
        processes, places = await self._survey_since_mount()
        return processes, await self._places_at_start.changed_since(places)

    async def processes(self) -> list[ProcessInfo]:
        return (await self._survey_since_mount())[0]

    async def note_places_at_start(self) -> None:
        if self.has_entrypoint:
            await self._places_at_start.note((await self._survey_since_mount())[1])

    async def _survey_since_mount(self) -> tuple[list[ProcessInfo], list[str]]:
        with self.watching():
            found = await self.get(self.client._list_processes)
        # A fork is given its `/etc/hosts`.
        return found.processes, [it for it in found.left_behind.files if it != HOSTS]

    async def read_hosts(self) -> bytes | None:
        """Agents add names to `/etc/hosts`, which belongs to the container and so is not saved."""
        with contextlib.suppress(Invalid, TimedOut):
            options = ExecOptions(user=0, cwd="/", time_limit=HOSTS_TIME_LIMIT)
            done = await self.exec("cat", HOSTS, **options | {"output_limit": HOSTS_BYTES_MAX})
            if done.returncode == 0 and not done.truncated:
                return done.stdout
        return None

    async def end(self, *, keep: bool = False) -> None:
        """Deletes the session, or pauses it so that it can be looked at or resumed."""
        if self.has_ended:
            await self._is_over.wait()
            return
        self._is_running, self.has_ended = False, True
        self.disturbance.forks.discard(self.hear_of_fork)

        async def finish() -> None:
            self.workspace._mover.on_move = None
            await self._stop_tasks()
            if keep:
                await self.workspace.pause()
            else:
                await self.workspace._mover.stop()
                # If this fails, the shared client must not keep the mount for the rest of the job.
                self.client._renewals.stop(self.workspace.lease)
                await self.client.delete(self.workspace.session, force=True)

        try:
            await clean_up(self.client, finish())
        finally:
            self._is_over.set()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """As `Disturbance.watching`, and charges the shared client's retries to this session."""
        if self.has_ended:
            raise Ended("the environment is not running")
        outer = ON_DELAY.set(self.disturbance.note_delay if self._is_running else None)
        try:
            with self.disturbance.watching():
                try:
                    yield
                except Exception as failure:
                    if self.has_ended:
                        raise Ended("the environment was stopped during this call") from failure
                    _mend_hint(failure)
                    raise
        finally:
            ON_DELAY.reset(outer)

    async def put(self, send: Callable[[str], Awaitable[T]]) -> T:
        """Gives the lease to a call that writes files. After a move it may be called again."""
        return await self.workspace._mover.call(Kind.PUT, send)

    async def get(self, send: Callable[[str], Awaitable[T]]) -> T:
        """As `put`, for a call that only reads."""
        return await self.workspace._mover.call(Kind.READ, send)

    async def exec(
        self,
        *words: str,
        patience: float | None = None,
        ending_signal: int = SIGKILL,
        **options: Unpack[ExecOptions],
    ) -> CompletedCommand:
        """`patience` is a time limit that kills only the first process, unlike a host's.

        A wrapper has an `ending_signal`, at which it kills its child.
        """
        async with self._turns:
            return await self._exec_within(patience, words, options, ending_signal)

    async def _exec_within(
        self,
        patience: float | None,
        words: Sequence[str],
        options: ExecOptions,
        ending_signal: int = SIGKILL,
    ) -> CompletedCommand:
        with self.watching():
            self._check_entrypoint()
            options["key"] = key = key_or_fresh(None)
            running = asyncio.create_task(self._exec(words, options))
            held_up = self.disturbance.held_up
            try:
                await self._await_within(patience, running)
            except asyncio.CancelledError:
                with anyio.CancelScope(shield=True):
                    await self._cut_short(running, key, ending_signal)
                raise
            except TimeoutError:
                await self._cut_short(running, key, ending_signal)
                self.disturbance.time_ran_out(since=held_up)
                if running.cancelled() or running.result().signal == SIGKILL:
                    raise TimedOut(f"the command was killed after {patience} s") from None
            return running.result()

    async def _await_within(
        self, patience: float | None, running: asyncio.Task[CompletedCommand]
    ) -> None:
        """Time that has run out on a dead host does not count, if the command then runs again."""

        def ask_host(lease: str) -> Awaitable[object]:
            # No save of the agent's can hold this question up.
            return self.client._call("exec/list", {"lease": lease, "pid": 0})

        while not running.done():
            try:
                async with self._patient_for(patience):
                    await asyncio.wait([running])
            except TimeoutError:
                lease = self.workspace.lease
                if self.workspace._mover.carry_on:
                    with contextlib.suppress(ForklogError):
                        await self.get(ask_host)
                if self.workspace.lease == lease:
                    raise

    @contextlib.asynccontextmanager
    async def _patient_for(self, seconds: float | None) -> AsyncIterator[None]:
        """As `asyncio.timeout`, but a move starts it again, as it does the command."""
        async with asyncio.timeout(seconds) as limit:
            self._patiences |= {} if seconds is None else {limit: seconds}
            try:
                yield
            finally:
                self._patiences.pop(limit, None)

    async def _go_on(self, move: Move, old: str, stalled: float) -> None:
        """Starts in a new lease what the old one had, before any waiting call goes on."""
        await self._stop_tasks()
        if self.on_move is not None:
            self.on_move(move)
        # Only a background job may have met the old lease's last stalls.
        self.disturbance.note_lease(old, stalled - self._stalled_before)
        self._stalled, self._stalled_before = (
            0.0,
            0.0 if self._stalled_before < math.inf else math.inf,
        )
        for limit in self._patiences:
            if not limit.expired():
                limit.reschedule(None)
        try:
            if self._main is not None:
                with self.disturbance.clock.stopped():
                    await self._restart(move)
        finally:
            for limit, seconds in self._patiences.items():
                if not limit.expired():
                    limit.reschedule(asyncio.get_running_loop().time() + seconds)

    async def _restart(self, move: Move) -> None:
        """It only raises, since the mover answers the loss of this lease with another."""
        self._is_settling = True
        self._has_restarted |= bool(move.restarted_services)
        try:
            # Without `carry_on`, only an entrypoint that idles has been allowed to move.
            await self._start_services(waits=self.workspace._mover.carry_on)
            self._note_services(await self.workspace.services(defer=True))
            self.disturbance.check()
        except CannotStart as failure:
            self._record(failure)
            raise
        finally:
            self._is_settling = False

    async def require(self, *words: str, **options: Unpack[ExecOptions]) -> bytes:
        """Runs a command without which the task cannot start, and returns its output."""
        try:
            done = await self.exec(*words, **options)
        except Invalid as refusal:
            raise CannotStart(f"the container cannot run {words[0]}: {refusal}") from refusal
        if done.returncode != 0:
            raise CannotStart(f"the container cannot run {words[0]}: {_describe(done)}")
        return done.stdout

    async def hear_of_losses(self) -> None:
        """Raises if forklog or the machine has ever failed this session's processes."""
        if (cause := await self.hear_of_stalls()) is not None:
            raise Interrupted(cause, "do not score it")

    async def hear_of_stalls(self) -> str | None:
        """Only a daemon may have felt one, since the last command. It also returns any loss."""
        found = await self.workspace.services(defer=True)
        self._note_stalls(found.lease_outage_seconds)
        return found.interrupted

    async def catch_up_with_main(self) -> None:
        """Call it before a score is final, since any result can overtake the news of an end."""
        if self._is_scored:
            await asyncio.gather(*(it() for it in self.disturbance.forks - {self.hear_of_fork}))
        if self._main is not None and self.disturbance.failure is None:
            self._note_services(await self.workspace.services(defer=True))
        elif self.disturbance.failure is None and (cause := await self.hear_of_stalls()):
            self._record(Interrupted(cause, "do not score it"))

    async def hear_of_fork(self) -> None:
        """A fork that is lost might have been the winner, although nobody has called it since."""
        try:
            await self.hear_of_losses()
        except ForklogError as loss:
            self._record(loss)

    def _check_entrypoint(self) -> None:
        """Under Docker its end is the container's, so nothing more can run here."""
        if self._entrypoints_end is not None:
            raise afresh(self._entrypoints_end)

    def _record(self, failure: Exception) -> None:
        if not self.has_ended:
            self.disturbance.record(_mend_hint(failure))

    def _note_stalls(self, total: float) -> None:
        self._stalled = max(self._stalled, total)
        if not self.has_ended:
            self.disturbance.note_lease(self.workspace.lease, self._stalled - self._stalled_before)

    async def _note_outcome(self, usage: Usage, limit_ends: float) -> None:
        self.save_seconds += usage.save_seconds or 0
        self.disturbance.clock.excuse(usage.sync_seconds)
        self._note_stalls(usage.lease_outage_seconds)
        # A stall may have decided the limit, whether the command was killed or was given the time.
        if usage.outage_seconds and time.monotonic() >= limit_ends:
            self._record(Interrupted(f"time ran out after outages of {usage.outage_seconds:.1f} s"))
        self.disturbance.check()
        if usage.first_ended:
            await self.catch_up_with_main()
        self._check_entrypoint()

    async def _exec(self, words: Sequence[str], options: ExecOptions) -> CompletedCommand:
        limit_ends = time.monotonic() + (options.get("time_limit") or math.inf)
        with self.watching():
            try:
                done = await self.workspace.exec(*words, **options)
            except TimedOut as timeout:
                await self._note_outcome(timeout, limit_ends)
                raise
            except Invalid as refusal:
                # Docker has no such limit, so this must not pass for the command's own failure.
                if refusal.code == "too_many_commands":
                    raise Interrupted(refusal.message, "do not score it") from refusal
                raise
            await self._note_outcome(done, limit_ends)
            return done

    async def _cut_short(
        self, running: asyncio.Task[CompletedCommand], key: str, signal: int
    ) -> None:
        """Kills only the first process, since Docker leaves a cancelled command's services running.

        The outcome then tells for how long outages had held it up. It may wait for the agent's own
        save, so the wait is bounded only while there is nothing left to save.
        """
        order = {"key": key, "signal": int(signal)}
        deadline = time.monotonic() + WRAPPER_WAIT
        waits_since = deadline
        try:
            while not running.done():
                order |= {"lease": self.workspace.lease, "id": key_or_fresh(None)}
                # The host may not have heard of the command yet, and its own call tells of a loss.
                with contextlib.suppress(Invalid, NotFound, Fenced):
                    await self.client._call("exec/control", order)
                await asyncio.wait([running], timeout=SIGNAL_INTERVAL)
                if time.monotonic() > deadline and not running.done():
                    order["signal"] = int(SIGKILL)
                    if self.workspace._mover.is_moving:
                        raise Interrupted(
                            "a command was cancelled while its session waited to move"
                        )
                    await self.hear_of_stalls()
                    self.disturbance.check()
                    if (await self.client.unsaved(self.workspace.session)).bytes:
                        waits_since = time.monotonic()
                    elif time.monotonic() > waits_since + self.client._servers.timeout:
                        raise Interrupted("a cancelled command does not end", "do not score it")
        except Exception as failure:
            self._record(failure)
        finally:
            running.cancel()
            await asyncio.gather(running, return_exceptions=True)

    async def _boot(self, wanted: Container) -> None:
        options = wanted.options | {"cwd": _workdir(wanted, self.image), "no_services": True}
        as_root = ExecOptions(user=0, cwd="/", no_services=True)
        if wanted.volumes:
            script = 'mkdir -p -- "$@" && chmod 777 -- "$@"'
            await self.require("/bin/sh", "-c", script, "sh", *wanted.volumes, **as_root)
        if wanted.workdir:
            await self.require("mkdir", "-p", "--", wanted.workdir, **as_root)
        await self.require("/bin/sh", "-c", ":", **options)
        self._stalled_before = self._stalled
        await self._start_services()
        await self.note_places_at_start()
        self.disturbance.check()

    async def _boot_fork(self, entrypoint: bool, hosts: bytes | None) -> None:
        """The agent has had these files, so a service that now fails is no reason not to score."""
        self._is_fork, self._is_running, self._is_scored = True, True, False
        self._stalled_before = 0
        self.disturbance.forks.add(self.hear_of_fork)
        if hosts is not None:
            # The agent may have written this shell. A process that it left could kill process 1.
            options = ExecOptions(user=0, cwd="/", time_limit=HOSTS_TIME_LIMIT, stdin=hosts)
            options |= {"no_services": True, "kills_daemons": True}
            with contextlib.suppress(Invalid, TimedOut):
                await self.exec("/bin/sh", "-c", f"cat > {HOSTS}", **options)
        if not entrypoint:
            return
        with contextlib.suppress(CannotStart, EntrypointEnded, Invalid):
            await self._start_services()
            await self.catch_up_with_main()
            await self.note_places_at_start()
        if self._entrypoints_end is not None:
            raise Invalid(
                f"the task's entrypoint has ended at once in a fork: {self._entrypoints_end}",
                "give `entrypoint=False` to go without it",
            )

    async def _start_services(self, *, waits: bool = True) -> None:
        """Every lease of a trial starts so: its first, a fork's, and one after a move."""
        if self._entrypoint is not None:
            ready = await self._start_main(self._entrypoint)
            patience = ENTRYPOINT_WAIT if READY in self._entrypoint.command[-1] else COMMAND_WAIT
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(ready.wait(), patience if waits else 0)
        for probe in self.probes if waits else ():
            await self._wait_until_healthy(probe)

    async def _start_main(self, service: Service) -> asyncio.Event:
        """The event is set once the entrypoint has finished, or there is no more to wait for."""
        wanted, servers, ready = self._wanted, self.client._servers, asyncio.Event()
        # These add what the session does not record.
        whole = StartupOptions(env=wanted.env, user=wanted.user, services={ENTRYPOINT: service})
        whole["first"] = None if wanted.has_init else ENTRYPOINT

        async def send(lease: str) -> None:
            found = await start_services(servers, lease, None, whole)
            await self._stop_tasks()
            self._note_services(found)
            self._main = asyncio.create_task(self._follow_main(lease, whole, found, ready))
            self._main.add_done_callback(lambda _: ready.set())

        try:
            await self.workspace._mover.call(Kind.COMMAND, send)
        except Exception as failure:
            if self._is_settling:
                raise
            self._note_mains_failure(failure)
            ready.set()
        return ready

    async def _follow_main(
        self, lease: str, whole: StartupOptions, found: ServiceList, ready: asyncio.Event
    ) -> None:
        try:
            while self._entrypoints_end is None and self.disturbance.failure is None:
                # A script that traces its commands prints the word too, but no line break.
                if any(f"{READY}\n" in it.output.replace("\r", "") for it in found.services):
                    ready.set()
                found = await start_services(self.client._servers, lease, found.revision, whole)
                if lease == self.workspace.lease:
                    self._note_services(found)
        except Exception as failure:
            # A move may be waiting for the start, and this is about to wait for that move.
            ready.set()
            mover = self.workspace._mover
            if isinstance(failure, Fenced | Unavailable) and await mover.outlasts(lease, failure):
                return
            self._note_mains_failure(failure)

    def _note_mains_failure(self, failure: Exception) -> None:
        if self._is_fork and isinstance(failure, Invalid):
            self._note_entrypoints_end(f"it cannot start: {failure}")
        else:
            self._record(failure)

    def _note_services(self, found: ServiceList) -> None:
        """The host says whose doing an end was, and says the same to every call."""
        # The entrypoint may have given up in a stall, which is then recorded first.
        self._note_stalls(found.lease_outage_seconds)
        if found.interrupted is not None:
            self._record(Interrupted(found.interrupted, "do not score it"))
            return
        for main in found.services:
            if main.name == ENTRYPOINT and main.exit is not None and self._entrypoint:
                how = f"exited with {main.exit}: {main.output[-MESSAGE_BYTES_MAX:].strip()}"
                self._note_entrypoints_end(f"its first command, {self._entrypoint.command}, {how}")

    def _note_entrypoints_end(self, message: str) -> None:
        """Only the session that is to be scored takes the trial's score with it."""
        self._entrypoints_end = self._entrypoints_end or EntrypointEnded(message)
        if self._is_settling or self._has_restarted:
            # Under Docker it would not have run twice, and no agent can bring a move about.
            self._record(CannotStart(f"after a move, {message}"))
        elif self._is_scored:
            self._record(self._entrypoints_end if self._is_running else CannotStart(message))

    async def _stop_tasks(self) -> None:
        if self._main is not None:
            self._main.cancel()
            await asyncio.gather(self._main, return_exceptions=True)

    async def _wait_until_healthy(self, probe: Probe) -> None:
        """It asks more often than Docker does, and gives up no sooner."""
        # After a move the turns may all be taken by commands that wait for this.
        check, run = probe.check, self.workspace.exec if self._is_settling else self.exec
        match check.test:
            case ["CMD", *words]:
                pass
            case ["CMD-SHELL", *script]:
                words = ["/bin/sh", "-c", *script]
            case _:
                return
        options = probe.options | {"time_limit": check.timeout, "output_limit": MESSAGE_BYTES_MAX}
        began, tries, longest = time.monotonic(), 0, 0.0
        while True:
            asked = time.monotonic()
            self.disturbance.check()
            try:
                done = await run(*words, **options)
                if done.returncode == 0:
                    return
                outcome = _describe(done)
            except TimedOut as timeout:
                outcome = str(timeout)
            # Docker counts each interval from the end of the probe before.
            tries, longest = tries + 1, max(longest, time.monotonic() - asked)
            limit = check.start_period + check.retries * (check.interval + longest)
            if tries >= check.retries and time.monotonic() > began + limit:
                raise CannotStart(f"the container is not healthy: {outcome}")
            await asyncio.sleep(HEALTH_POLL_INTERVAL)


def _entrypoint(wanted: Container, image: ImageInfo) -> Service | None:
    """The container's first command, unless it would only keep the container up."""
    # As in Docker, an entrypoint of the task's own also drops the image's command.
    entrypoint, command = wanted.entrypoint, wanted.command
    if command is None:
        command = image.cmd if entrypoint is None else None
    is_interactive = wanted.tty or wanted.stdin_open
    if is_interactive and not entrypoint and " ".join(command or ()) in SHELLS:
        command = idling(*command or ())
    program = list((image.entrypoint if entrypoint is None else entrypoint) or ())
    # Docker takes one empty word for no entrypoint.
    words = [*(() if program == [""] else program), *(command or ())]
    if not words or (len(words) == len(IDLE) and READY in words[-1]):
        return None
    workdir = _workdir(wanted, image)
    return Service(command=words, workdir=workdir, tty=wanted.tty, stdin_open=wanted.stdin_open)


def _workdir(wanted: Container, image: ImageInfo) -> str:
    return str(PurePosixPath("/", image.working_dir, wanted.workdir or ""))


def _recorded(wanted: Container, image: ImageInfo) -> StartupOptions:
    service = _entrypoint(wanted, image)
    own = service.command[-len(IDLE) :] if service and READY in service.command[-1] else ()
    written = "\n".join(
        [wanted.written, *(image.entrypoint or ()), *(image.cmd or ()), *IDLE, *own]
    )
    workdir = wanted.commands_workdir or wanted.workdir
    return recordable(
        written, wanted.env, workdir, wanted.user, service, is_first=not wanted.has_init
    )


def _default_fsync() -> Fsync | None:
    """`None` seals the session. A trial has no use for a path, and waits would change its score."""
    chosen = os.environ.get("FORKLOG_FSYNC") or None
    if chosen not in (None, "wait", "background"):
        raise Invalid(f"FORKLOG_FSYNC must be `wait` or `background`, and is {chosen!r}")
    return cast("Fsync | None", chosen)


def _mend_hint(failure: Exception) -> Exception:
    """A server's hint is to resume the session, which is about to be deleted."""
    if isinstance(failure, Fenced):
        failure.hint = "run the trial again"
    return failure


async def clean_up(client: AsyncClient, work: Coroutine[Any, Any, None]) -> None:
    """Inspect cancels through anyio and Harbor through asyncio, and neither may stop `work`."""
    with anyio.CancelScope(shield=True):
        try:
            await client._servers.finish(work)
        finally:
            await _shared_client.release()


async def _find_or_make(client: AsyncClient, wanted: Container) -> BaseInfo:
    """As under Docker, a name that the cluster has is not looked up in its registry again."""
    if wanted.base:
        with contextlib.suppress(NotFound):
            return await client.show_base(wanted.base)

    async def pull() -> BaseInfo:
        refreshes = _recipes.refreshes_git_index()
        pulled = await client.pull(
            wanted.base, platform=wanted.architecture, refresh_git_index=refreshes
        )
        return await client.show_base(pulled.base)

    if wanted.recipe is None:
        return await pull()
    if wanted.pulls_first:
        # After any other failure the image may exist, and differ from what the recipe gives.
        with contextlib.suppress(NotFound):
            return await pull()
    # Docker gives every build a network. A task that needs none itself may be meant for a cluster
    # that has none, so its build gets the cluster's default.
    limits = LimitOptions()
    if wanted.recipe.is_offline:
        limits["network"] = "none"
    elif wanted.limits.get("network") != "none" or os.environ.get("FORKLOG_HOST_ADDRESSES"):
        limits = with_host_addresses(LimitOptions(network="out"))
    built = await _recipes.build(client, wanted.recipe, wanted.architecture, limits)
    return await client.show_base(built)


def _describe(done: CompletedCommand) -> str:
    said = (done.stderr or done.stdout)[-MESSAGE_BYTES_MAX:].decode(errors="replace").strip()
    return f"exited with {done.returncode}: {said}"


def with_host_addresses(limits: LimitOptions) -> LimitOptions:
    """A task's own files cannot name a proxy on its host, which `out` alone does not reach."""
    named, widened = os.environ.get("FORKLOG_HOST_ADDRESSES"), limits.copy()
    if named and limits.get("network") == "out":
        widened["network"] = f"out,{named}"
    return widened
