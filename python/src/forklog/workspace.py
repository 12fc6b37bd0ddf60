"""Mounted sessions, which pause when their `with` block ends."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import os
import shutil
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Literal, Self, TypedDict, Unpack

from . import _commands
from ._config import StrPath, as_list, check_keywords, key_or_fresh, secret_paths
from ._exec import AsyncProcess, ExecOptions, StartOptions
from ._files import Owner
from ._output import OUTPUT_BYTES_MAX, CompletedCommand
from ._ports import AsyncForward
from ._queue import GIVEN_UP, ON_QUEUED, Wait
from ._replays import Replays
from ._startup import StartupOptions
from .errors import Fenced, ForklogError, Invalid, NotFound, Unavailable
from .models import Point, ProcessInfo, Resumed, ServiceList

if TYPE_CHECKING:
    from .client import AsyncClient, SessionOptions

Fsync = Literal["wait", "background"]


class EnterOptions(TypedDict, total=False):
    """Where and how a command runs. Each is a flag of `forklog enter`."""

    cwd: StrPath | None
    """Relative to the top of the workspace."""
    user: str | int | None
    """`USER` or `USER:GROUP`, by name or number. Only root may give it."""
    pass_env: Sequence[str]
    """Variables to pass on even though they are secrets or lead out of the sandbox."""
    share: Sequence[StrPath]
    """Paths at which writes reach the machine. A lease's first command fixes these."""
    private: Sequence[StrPath]
    """Paths that get a writable layer, which ends with the lease. The first command fixes these."""
    share_net: bool
    """Whether to use the machine's network. A lease's first command fixes this too."""
    in_place: bool
    """Whether to run at the lease's own path, with no sandbox."""
    no_git_hook: bool


def _flags(options: EnterOptions) -> list[str]:
    check_keywords(options, EnterOptions)
    flags = [f"--env={name}" for name in as_list(options.get("pass_env", ()))]
    flags += [f"--share={Path(path).absolute()}" for path in as_list(options.get("share", ()))]
    flags += [f"--private={Path(path).absolute()}" for path in as_list(options.get("private", ()))]
    if (cwd := options.get("cwd")) is not None:
        flags.append(f"--cwd={os.fspath(cwd)}")
    if (user := options.get("user")) is not None:
        flags.append(f"--user={user}")
    switches = ("share_net", "in_place", "no_git_hook")
    return flags + [f"--{name.replace('_', '-')}" for name in switches if options.get(name)]


class Mount:
    """One lease on a session. It never comes to stand for another."""

    def __init__(self, resumed: Resumed) -> None:
        self.session = resumed.session
        self.host = resumed.host
        self._path = resumed.path
        self.sealed = resumed.path is None
        """Whether only its container can reach its files."""
        self.lease = resumed.lease
        self.epoch = resumed.epoch
        self.position = resumed.position
        """The position at which it was mounted."""
        self.ended = resumed.ended
        """Whether the lease had ended before a repeated `spawn` gave this. It then has no mount."""

    @property
    def path(self) -> Path:
        """On `host`, which may be another machine. A link under it can lead anywhere there, so
        use `write_file` and `read_file` for a workspace that an agent has touched."""
        if self._path is None:
            hint = "use `exec`, or fork it with `sealed=False`"
            raise Invalid("the session is sealed, so only its container can reach its files", hint)
        return Path(self._path)

    def command(self, *words: StrPath, **options: Unpack[EnterOptions]) -> list[str]:
        """The arguments for `subprocess` that run `words` in this lease's sandbox.

        The mount must be on this machine, and the `forklog` program in `FORKLOG_BIN` or on the
        `PATH`. The exit code 125 may be the command's own or mean that the lease ended, so use
        `run` for whatever is scored.
        """
        secrets = [f"--secret={path}" for path in secret_paths()]
        return [*self._enter(options), *secrets, "--", *(os.fspath(word) for word in words)]

    def _enter(self, options: EnterOptions) -> list[str]:
        program = shutil.which(os.environ.get("FORKLOG_BIN") or "forklog")
        if program is None:
            raise Invalid("there is no `forklog` program", "put it on the PATH, or set FORKLOG_BIN")
        return [program, "enter", str(self.path), *_flags(options)]

    def __repr__(self) -> str:
        place = "sealed" if self.sealed else f"at {self._path}"
        return f"<workspace {self.session} on {self.host} {place}>"


class _Pausing:
    async def pause(self) -> object:
        raise NotImplementedError

    async def _leave(self) -> None:
        await self.pause()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        # Under anyio every `await` is cancelled until its scope is left, so one shield is too few.
        pausing, cancelled = asyncio.create_task(self._leave()), None
        while not pausing.done():
            try:
                await asyncio.wait([pausing])
            except asyncio.CancelledError as again:
                cancelled = again
        try:
            pausing.result()
        except ForklogError as failure:
            if (first := cancelled or error) is None:
                raise
            first.add_note(f"pausing failed too: {failure}")
        if cancelled:
            raise cancelled


class AsyncWorkspace(Mount, _Pausing):
    def __init__(
        self,
        client: AsyncClient,
        resumed: Resumed,
        owner: Owner | None,
        fsync: Fsync,
        ttl: float | None = None,
        host_timeout: float | None = None,
    ) -> None:
        super().__init__(resumed)
        self.resumed = resumed
        self.owner = owner
        self.fsync = fsync
        self.ttl = ttl
        self.host_timeout = host_timeout
        self._client = client
        # Nothing records these, so a mount that takes this one's place has to be given them again.
        self._service_changes = StartupOptions()
        client._workspaces[self.lease] = self

    async def run(
        self,
        *words: StrPath,
        stdin: bytes = b"",
        env: Mapping[str, str] | None = None,
        time_limit: float | None = None,
        output_limit: int = OUTPUT_BYTES_MAX,
        **options: Unpack[EnterOptions],
    ) -> CompletedCommand:
        """Runs a command in this lease's sandbox, and returns its exit code and output.

        It raises `Fenced` if the lease ended before or under the command, and `TimedOut` after
        `time_limit` seconds. That, or cancelling the call, kills every process of the command.
        Of each stream it keeps `output_limit` bytes, from the start and the end.

        `env` replaces this process's variables. A secret that it only copies from `os.environ` is
        left out unless `pass_env` names it. Outside the workspace, the home and the temporary
        directories, a command can write only to `private` and `share`. `EnterOptions` has the
        other arguments.
        """
        named = [name for name, value in (env or {}).items() if os.environ.get(name) != value]
        passed = as_list(options.get("pass_env", ()))
        if env is not None:
            env = {**{name: os.environ[name] for name in passed if name in os.environ}, **env}
        options["pass_env"] = passed + named
        enter = self._enter(options)
        return await _commands.run(
            enter, words, stdin, env, time_limit, output_limit, self._client._servers.timeout
        )

    async def exec(self, *words: StrPath, **options: Unpack[ExecOptions]) -> CompletedCommand:
        """Runs a command in this lease's container, from any machine. It ends as `run` does.

        After `Unavailable` the command may be running. The same call with `key=error.key` carries
        on with it, and never starts it again. `ExecOptions` has the arguments.
        """
        return await self._client.exec(self.lease, *words, **options)

    async def start(self, *words: StrPath, **options: Unpack[StartOptions]) -> AsyncProcess:
        """As `exec`, but returns a handle at once, for input and output as they come."""
        return await self._client.start(self.lease, *words, **options)

    async def services(
        self, *, after: int | None = None, defer: bool = False, **changes: Unpack[StartupOptions]
    ) -> ServiceList:
        """Starts the session's services, unless a command has, and says how they are doing.

        Nothing records the `changes`, so they may have secrets. They hold only for this lease's
        services, and for those of a `roll_back` or a `take_over` of it. With `defer` it starts
        nothing, and keeps them for the command that does. Given an answer's `revision` as `after`,
        it waits up to 10 s for news.
        """
        return await self._client.services(self.lease, after=after, defer=defer, **changes)

    async def processes(self) -> list[ProcessInfo]:
        """What is running in this lease's container, apart from forklog's own processes."""
        return await self._client.processes(self.lease)

    async def forward(
        self, port: int, *, listen: tuple[str, int] = ("127.0.0.1", 0)
    ) -> AsyncForward:
        """Carries TCP from this machine's loopback to `port` on that of the lease's container."""
        return await self._client.forward(self.lease, port, listen=listen)

    async def write_file(
        self,
        path: StrPath,
        data: bytes | str,
        *,
        mode: int | None = None,
        owner: Owner | None = None,
        key: str | None = None,
    ) -> None:
        """Writes a file and its parents from any machine. No link leads out of the workspace.

        `path` is from the workspace's root, or absolute as a command sees it. What has that name is
        replaced, as by `tar`. A replaced file gives the `mode` and `owner` that are left out,
        and what is new belongs by default to the owner of the root.
        """
        await self._client.write_file(self.lease, path, data, mode=mode, owner=owner, key=key)

    async def put(
        self, source: StrPath, path: StrPath, *, owner: Owner | None = None, key: str | None = None
    ) -> None:
        """As `write_file`, for a file or a directory of this machine, with its modes and links."""
        await self._client.put(self.lease, source, path, owner=owner, key=key)

    async def read_file(self, path: StrPath, *, limit: int | None = None) -> bytes:
        """One version of a regular file, unless it has over `limit` bytes, 256 MiB by default."""
        return await self._client.read_file(self.lease, path, limit=limit)

    async def get(self, path: StrPath, destination: StrPath, *, limit: int | None = None) -> None:
        """As `read_file`, into a file of this machine. The default `limit` is 4 GiB."""
        await self._client.get(self.lease, path, destination, limit=limit)

    async def sync(self) -> Point:
        """Saves every finished write. Raises `Fenced` if the lease was lost."""
        return await self._client.sync(self.lease)

    async def pause(self) -> Point:
        """Saves, releases the lease and unmounts. Safe to repeat."""
        return await self._client.pause(self.lease)


@dataclass
class _RollBack:
    """What a `roll_back` has settled so far, so that a repeat finds its session and its mount."""

    labels: Mapping[str, str] | None
    key: str = field(default_factory=lambda: key_or_fresh(None))
    session: str | None = None
    lost_mounts: int = 0


class AsyncWorkspaces(_Pausing):
    """The children of one `spawn`, in order."""

    def __init__(
        self,
        client: AsyncClient,
        parent: Point,
        children: list[AsyncWorkspace],
        labels: Mapping[str, str] | None = None,
        limits: SessionOptions | None = None,
        wait: bool | Wait = False,
    ) -> None:
        self.parent = parent
        self._client = client
        self._children = children
        sessions = (it.session for it in children)
        self._replays = Replays(client, parent, sessions, labels or {}, limits or {})
        if not isinstance(wait, Wait):
            wait = Wait(timeout=None if wait else client._servers.timeout)
        self._wait = Wait(timeout=wait.timeout, for_running_trial=True)
        # The children that were replaced, and whose leases may still be held.
        self._abandoned: set[AsyncWorkspace] = set()
        self._unfinished: dict[tuple[str, Point, str | None], _RollBack] = {}
        self._under_way: set[asyncio.Event] = set()
        self._has_left = asyncio.Event()

    def __len__(self) -> int:
        return len(self._children)

    def __getitem__(self, index: int) -> AsyncWorkspace:
        return self._children[index]

    def __iter__(self) -> Iterator[AsyncWorkspace]:
        return iter(self._children)

    async def roll_back(
        self, index: int, checkpoint: Point, *, host: str | None = None
    ) -> AsyncWorkspace:
        """Replaces a preempted child with a new session at `checkpoint`, as its `sync` returned it.

        The new session has the child's labels and starts where it did, so its `diff` has the
        earlier steps too. The child's old session is paused, and left for the caller to delete.
        After `Unavailable`, make the same call again.
        """
        async with self._replacing():
            lost = self._children[index]
            request = (lost.lease, checkpoint, host)
            if (attempt := self._unfinished.get(request)) is None:
                labels = await self._replays.labels_for(lost.session, checkpoint)
                attempt = self._unfinished.setdefault(request, _RollBack(labels))
            try:
                fork = await self._carry_on(attempt, lost, checkpoint, host)
            except ForklogError as failure:
                if not isinstance(failure, Unavailable):
                    await self._discard(request)
                raise
            self._unfinished.pop(request, None)
            self._replays.note_copy(checkpoint, Point(session=fork.session, position=fork.position))
            self._children[index] = fork
        return fork

    async def _carry_on(
        self, attempt: _RollBack, lost: AsyncWorkspace, checkpoint: Point, host: str | None
    ) -> AsyncWorkspace:
        if attempt.session is None:
            making = self._replays.make(lost.session, checkpoint, attempt.labels, attempt.key)
            attempt.session = await making
        elif (holder := (await self._client.show(attempt.session)).holder) and not holder.live:
            # The old key would wait for that host for ever.
            attempt.lost_mounts += 1
        abandon = functools.cache(lambda: self._abandon(lost))

        async def make_room() -> None:
            """Its place may be the only one for this call, or for one that this waits for."""
            if not abandon.cache_info().currsize and await self._takes_sessions(host):
                abandon()

        outer = ON_QUEUED.set(make_room)
        try:
            key = f"{attempt.key}/resume/{attempt.lost_mounts}"
            fork = await self._mount(attempt.session, lost, host or "any", key=key)
        except Fenced as cause:
            attempt.lost_mounts += 1
            message = f"the new mount was lost too: {cause.message}"
            raise Unavailable(message, "make the same call again") from cause
        finally:
            ON_QUEUED.reset(outer)
        abandon()
        return fork

    async def _takes_sessions(self, host: str | None) -> bool:
        """A call for a host that is draining or dead is queued too, and no free place helps it."""
        if host not in (None, "any"):
            with contextlib.suppress(ForklogError):
                hosts = await self._client.hosts()
                return any(it.name == host and it.live and not it.draining for it in hosts)
        return True

    def _abandon(self, lost: AsyncWorkspace) -> None:
        """To wait for the pause would be to wait for a host that may be frozen."""
        client = self._client
        if lost.session not in client._background_pauses:
            client._renewals.stop(lost.lease)
            self._abandoned.add(lost)
            pausing = asyncio.create_task(self._release(lost))
            client._background_pauses[lost.session] = pausing
            pausing.add_done_callback(lambda _: client._background_pauses.pop(lost.session))
            client._servers.cancel_at_close(pausing)

    async def _mount(
        self,
        session: str,
        like: AsyncWorkspace,
        host: str | None,
        *,
        key: str | None = None,
        takeover: bool = False,
    ) -> AsyncWorkspace:
        mounted = await self._client.resume(
            session,
            host=host,
            takeover=takeover,
            wait=self._wait,
            owner=like.owner,
            fsync=like.fsync,
            ttl=like.ttl,
            host_timeout=like.host_timeout,
            key=key,
        )
        if like._service_changes:
            await mounted.services(defer=True, **like._service_changes)
        return mounted

    async def _release(self, lost: AsyncWorkspace) -> None:
        """Nothing depends on what it saves. If this fails, `pause` tries again."""
        with contextlib.suppress(ForklogError):
            with contextlib.suppress(Fenced, NotFound):
                await lost.pause()
            self._abandoned.discard(lost)

    async def _discard(self, request: tuple[str, Point, str | None]) -> None:
        """No caller has been given the session of a `roll_back` that did not finish."""
        attempt = self._unfinished.pop(request, None)
        if attempt is not None and attempt.session is not None:
            with contextlib.suppress(ForklogError):
                await self._client.delete(attempt.session, force=True)

    @contextlib.asynccontextmanager
    async def _replacing(self) -> AsyncIterator[None]:
        """The end of the block takes this out of the queue, and waits to pause what it mounts."""
        is_over, outer = asyncio.Event(), GIVEN_UP.set(self._has_left)
        self._under_way.add(is_over)
        try:
            self._check_not_left()
            yield
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) and not task.cancelling():
                self._check_not_left()
            raise
        finally:
            self._under_way.remove(is_over)
            is_over.set()
            GIVEN_UP.reset(outer)
        self._check_not_left()

    def _check_not_left(self) -> None:
        if self._has_left.is_set():
            raise Invalid("the block of these forks has ended", "`spawn` or `resume` instead")

    async def take_over(self, index: int, *, host: str | None = None) -> AsyncWorkspace:
        """Replaces a preempted child with a new mount of what it last saved.

        A save can fall in the middle of a command, so `roll_back` is usually what a trainer wants.
        With no `host`, it mounts on this machine if that runs one, and otherwise on any.
        """
        async with self._replacing():
            lost = self._children[index]
            try:
                moved = await self._mount(lost.session, lost, host, takeover=True)
            except NotFound:
                if host is not None:
                    raise
                moved = await self._mount(lost.session, lost, "any", takeover=True)
            self._children[index] = moved
        return moved

    async def pause(self) -> list[Point]:
        """Pauses every child that it can, and only then raises the first failure."""
        pauses = [asyncio.ensure_future(child.pause()) for child in self._children]
        await asyncio.gather(*pauses, *map(self._release, self._abandoned), return_exceptions=True)
        return [pause.result() for pause in pauses]

    async def _leave(self) -> None:
        self._has_left.set()
        await asyncio.gather(*(it.wait() for it in self._under_way))
        try:
            await self.pause()
        finally:
            await asyncio.gather(*map(self._discard, self._unfinished))
