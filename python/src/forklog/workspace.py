"""Mounted sessions, which pause when their `with` block ends."""

from __future__ import annotations

import asyncio
import contextlib
import copy
import dataclasses
import os
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, TypedDict, Unpack

from . import _commands, _exec, _files
from ._config import StrPath, as_list, check_keywords, key_or_fresh, secret_paths
from ._exec import AsyncProcess, ExecOptions, StartOptions
from ._files import Owner, owner_field
from ._history import Kind
from ._holds import enter_block
from ._moves import Key, Mover
from ._output import OUTPUT_BYTES_MAX, CompletedCommand, OneTry
from ._ports import AsyncForward
from ._queue import GIVEN_UP, Wait, in_turn
from ._servers import Series, new_series
from ._startup import StartupOptions, start_services, startup_field
from .errors import Fenced, ForklogError, Invalid, NotFound, Trimmed, Unavailable
from .models import LeftBehind, Move, Moved, Point, ProcessInfo, Resumed, RolledBack, ServiceList

if TYPE_CHECKING:
    from .client import AsyncClient, SessionOptions

Fsync = Literal["wait", "background"]
# A roll-back gives up once this many of its new leases have been lost before it heard of them.
LOST_MOUNTS_MAX = 3


@dataclasses.dataclass(frozen=True)
class Terms:
    """What a lease was asked for, and so what any that takes its place is."""

    owner: Owner | None = None
    fsync: Fsync = "wait"
    ttl: float | None = None
    host_timeout: float | None = None
    carry_on: bool = False

    def fields(self) -> dict[str, Any]:
        times = {"ttl_ms": self.ttl, "host_timeout_ms": self.host_timeout}
        given = {name: round(it * 1000) for name, it in times.items() if it is not None}
        return {"owner": owner_field(self.owner), "fsync": self.fsync, **given}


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
    """A mounted session. Its `lease` and `host` change only if it moves by itself."""

    @property
    def resumed(self) -> Resumed:
        raise NotImplementedError

    def _pin(self, reason: str) -> None:
        raise NotImplementedError

    @property
    def session(self) -> str:
        return self.resumed.session

    @property
    def host(self) -> str:
        return self.resumed.host

    @property
    def lease(self) -> str:
        return self.resumed.lease

    @property
    def epoch(self) -> int:
        return self.resumed.epoch

    @property
    def position(self) -> int:
        """The position at which it was mounted."""
        return self.resumed.position

    @property
    def sealed(self) -> bool:
        """Whether only its container can reach its files."""
        return self.resumed.path is None

    @property
    def ended(self) -> bool:
        """Whether the lease had ended before a repeated `spawn` gave this. It then has no mount."""
        return self.resumed.ended

    @property
    def path(self) -> Path:
        """On `host`, which may be another machine. A link under it can lead anywhere there, so
        use `write_file` and `read_file` for a workspace that an agent has touched. A workspace
        whose path has been taken never moves by itself."""
        if (path := self.resumed.path) is None:
            hint = "use `exec`, or fork it with `sealed=False`"
            raise Invalid("the session is sealed, so only its container can reach its files", hint)
        self._pin("its path is in use")
        return Path(path)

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
        place = "sealed" if self.sealed else f"at {self.resumed.path}"
        return f"<workspace {self.session} on {self.host} {place}>"


class _Pausing:
    async def pause(self) -> object:
        raise NotImplementedError

    async def _leave(self) -> None:
        await self.pause()

    def _members(self) -> Sequence[AsyncWorkspace]:
        raise NotImplementedError

    async def __aenter__(self) -> Self:
        enter_block(self._members, asyncio.current_task())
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
        *,
        carry_on: bool = False,
        is_new: bool = False,
    ) -> None:
        self._client, self._resumed = client, resumed
        self.owner, self.fsync, self.ttl, self.host_timeout = owner, fsync, ttl, host_timeout
        self._terms = Terms(owner, fsync, ttl, host_timeout, carry_on)
        # Nothing records these, so a mount that takes this one's place has to be given them again.
        self._service_changes = StartupOptions()
        self._image: str | None = None
        self._starts_trial = False
        self._mover = Mover(self, carry_on=carry_on, is_new=is_new)
        # Each would go back to its own checkpoint, and the leader would take them for one caller.
        if (twin := client._workspaces.get(self.lease)) and twin.lease == self.lease:
            for it in twin, self:
                it._pin("another workspace of this client has the same lease")
        client._workspaces[self.lease] = self
        self._name_in_moves = key_or_fresh(None)

    @property
    def resumed(self) -> Resumed:
        return self._resumed

    @property
    def moves(self) -> list[Move]:
        """Each time that it has gone on under a new lease by itself, oldest first."""
        return list(self._mover.moves)

    def _pin(self, reason: str) -> None:
        self._mover.pin(reason)

    def _members(self) -> Sequence[AsyncWorkspace]:
        return [self]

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
        self._mover.activate()
        key = Key.of(options.get("key"))
        if self._terms.carry_on and self._mover.while_saving is None:
            options["sync"] = True

        listener = None
        if (on_output := options.get("on_output")) is not None:
            options["on_output"] = listener = OneTry(on_output)

        async def send(lease: str) -> CompletedCommand:
            given = options | {"image": options.get("image") or self._image}
            done = await _exec.execute(self._client._servers, lease, words, given, key.text)
            # The first command fixes the image for a lease, and a new lease has had none.
            self._image = given["image"]
            return done

        return await self._mover.call(Kind.COMMAND, send, key=key, listener=listener)

    async def start(self, *words: StrPath, **options: Unpack[StartOptions]) -> AsyncProcess:
        """As `exec`, but returns a handle at once, for input and output as they come."""
        options["key"] = key = key_or_fresh(options.get("key"))

        async def send(lease: str) -> AsyncProcess:
            given = options | {"image": options.get("image") or self._image}
            process = await _exec.start(self._client._servers, lease, words, given)
            self._image = given["image"]
            self._mover.note_handle(lease, process)
            return process

        return await self._mover.call(Kind.COMMAND, send, key=Key.of(key))

    async def services(
        self, *, after: int | None = None, defer: bool = False, **changes: Unpack[StartupOptions]
    ) -> ServiceList:
        """Starts the session's services, unless a command has, and says how they are doing.

        Nothing records the `changes`, so they may have secrets. They hold only for this lease's
        services, and for those of a move, a `roll_back` or a `take_over` of it. With `defer` it
        starts nothing, and keeps them for the command that does. Given an answer's `revision` as
        `after`, it waits up to 10 s for news.
        """

        async def send(lease: str) -> ServiceList:
            found = await start_services(self._client._servers, lease, after, changes, defer=defer)
            if startup_field(changes):
                self._service_changes = copy.deepcopy(changes)
            return found

        # A wait for news would keep the workspace from ever being between two turns.
        if after is not None and self._mover.knows_of_services():
            return await send(self.lease)
        return await self._mover.call(Kind.READ if defer else Kind.COMMAND, send)

    async def processes(self) -> list[ProcessInfo]:
        """What is running in this lease's container, apart from forklog's own processes."""
        return await self._mover.call(Kind.READ, self._client.processes)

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
        content, servers = data.encode() if isinstance(data, str) else data, self._client._servers
        own = Key.of(key)

        async def send(lease: str) -> None:
            await _files.write_file(servers, lease, path, content, mode, owner, own.text)

        await self._mover.call(Kind.PUT, send, key=own)

    async def put(
        self,
        source: StrPath,
        path: StrPath,
        *,
        owner: Owner | None = None,
        key: str | None = None,
        tar: bool = False,
    ) -> None:
        """As `write_file`, for a file or a directory of this machine, with its modes and links.

        With `tar`, `source` is an archive, to be unpacked at `path` with its times and hard links.
        """
        servers, own, has_begun = self._client._servers, Key.of(key), False

        async def send(lease: str) -> None:
            nonlocal has_begun
            if has_begun and tar and await asyncio.to_thread(_files.is_stream, Path(source)):
                raise Fenced(f"the workspace has moved, and {source} cannot be read again")
            has_begun = True
            await _files.put_tree(servers, lease, source, path, owner, own.text, tar=tar)

        await self._mover.call(Kind.PUT, send, key=own)

    async def read_file(self, path: StrPath, *, limit: int | None = None) -> bytes:
        """One version of a regular file, unless it has over `limit` bytes, 256 MiB by default."""
        return await self._mover.call(
            Kind.READ, lambda it: self._client.read_file(it, path, limit=limit)
        )

    async def get(
        self, path: StrPath, destination: StrPath, *, limit: int | None = None, tar: bool = False
    ) -> None:
        """As `read_file`, into a file of this machine. The default `limit` is 4 GiB.

        With `tar`, `path` is a directory, which comes as an archive of how it was at one moment.
        """
        client, has_written = self._client, False
        if not await asyncio.to_thread(_files.is_stream, Path(destination)):
            return await self._mover.call(
                Kind.READ, lambda it: client.get(it, path, destination, limit=limit, tar=tar)
            )

        async def note(data: bytes) -> None:
            nonlocal has_written
            has_written = True
            await write(data)

        async def send(lease: str) -> None:
            if has_written:
                raise Fenced(f"the workspace has moved, and {destination} has only part of {path}")
            await client._get_into(lease, path, note, limit=limit, tar=tar)

        # It stays open across a move, since its reader would take a close for the end.
        async with _files.overwriting(Path(destination)) as write:
            return await self._mover.call(Kind.READ, send)

    async def sync(self) -> Point:
        """Saves every finished write. Raises `Fenced` if the lease was lost."""
        return await self._mover.call(Kind.READ, self._client.sync)

    async def pause(self) -> Point:
        """Saves, releases the lease and unmounts. Safe to repeat."""
        return await self._mover.pause(self._client._pause)

    def _new_move(self, unnoticed: Mapping[str, Any]) -> Callable[[float | None], Awaitable[Moved]]:
        """The function asks to go on under a new lease of the session, and queues for that long.

        If it fails, calling it again takes the same move up where it was.
        """
        client, old = self._client, self.lease
        call = _RollBack(self, old, None)
        call.body |= {"same_session": True, "unnoticed": unnoticed}
        call.body["key"] = f"move-{old}-{self._name_in_moves}"

        async def move_within(seconds: float | None) -> Moved:
            mount = await call.carry_out(Wait(timeout=seconds, for_running_trial=True))
            client._renewals.stop(old)
            self._resumed = mount
            client._workspaces[mount.lease] = self
            if self.ttl is not None:
                client._renewals.start(mount.lease, self.ttl)
            assert call.moved is not None
            return call.moved

        return move_within

    async def _give_service_changes(self) -> None:
        if self._service_changes:
            await self.services(defer=True, **self._service_changes)


class _RollBack:
    """One `roll-back`. After `Unavailable`, carrying it out again sends the same request."""

    def __init__(self, old: AsyncWorkspace, to: Point | str, host: str | None) -> None:
        self._client, self._session = old._client, old.session
        self.body: dict[str, Any] = {
            "lease": old.lease,
            "to": str(to),
            "host": host,
            **old._terms.fields(),
        }
        self.body |= {"same_session": False, "key": key_or_fresh(None)}
        self.moved: Moved | None = None
        # With one series, a repeat may take the new lease from a host that has died meanwhile.
        self._series: Series = new_series()
        self.to = to

    async def carry_out(self, wait: Wait) -> RolledBack:
        client = self._client

        async def ask(body: dict[str, Any]) -> Any:
            saved = None if isinstance(self.to, Point) else self.to
            return await client._call_saving("roll-back", body, saved, series=self._series)

        for _ in range(LOST_MOUNTS_MAX):
            mount = RolledBack(
                **await in_turn(client._servers, ask, self.body, self._session, wait)
            )
            self.moved = self.moved or mount.moved
            if not mount.ended:
                return mount
            self._session, self._series = mount.session, new_series()
            start = Point(session=mount.session, position=mount.position)
            self.body |= {"lease": mount.lease, "to": str(start), "same_session": True}
            if asked := self.body.get("unnoticed"):
                # Another caller may have found that lease, and written under it.
                unused = {"checkpoint": mount.position, "left_behind": LeftBehind().model_dump()}
                self.body["unnoticed"] = {"carry_on": asked["carry_on"], **unused}
                self.body["to"] = mount.lease
            self.body["key"] = key_or_fresh(None)
        raise Unavailable("each new mount was lost too", "make the same call again")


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
        self._labels, self._options = dict(labels or {}), copy.deepcopy(limits or {})
        # The points that have the same files share one list, so a checkpoint outlives its session.
        self._copies: dict[Point, list[Point]] = {}
        for child in children:
            self._note_copy(parent, Point(session=child.session, position=parent.position))
        if not isinstance(wait, Wait):
            wait = Wait(timeout=None if wait else client._servers.timeout)
        self._wait = Wait(timeout=wait.timeout, for_running_trial=True, holds=())
        self._unfinished: dict[tuple[str, Point, str | None], _RollBack] = {}
        self._under_way: set[asyncio.Event] = set()
        self._has_left = asyncio.Event()

    def __len__(self) -> int:
        return len(self._children)

    def __getitem__(self, index: int) -> AsyncWorkspace:
        return self._children[index]

    def __iter__(self) -> Iterator[AsyncWorkspace]:
        return iter(self._children)

    def _members(self) -> Sequence[AsyncWorkspace]:
        return self._children

    async def roll_back(
        self, index: int, checkpoint: Point, *, host: str | None = None
    ) -> AsyncWorkspace:
        """Replaces a preempted child with a new session at `checkpoint`, as its `sync` returned it.

        The new session has the child's labels and starts where it did, so its `diff` has the
        earlier steps too. The child's old lease ends, and its session is left for the caller to
        delete. After `Unavailable`, make the same call again.
        """
        async with self._replacing():
            lost = self._children[index]
            await lost._mover.stop()
            if _family_of(checkpoint.session) != _family_of(lost.session):
                return await self._install(index, await self._fork_stranger(lost, checkpoint, host))
            request = (lost.lease, checkpoint, host)
            try:
                mount = await self._roll_back_to_any_copy(lost, request)
            except (NotFound, Trimmed):
                if await self._exists(lost.session):
                    raise
                mount = await self._roll_back_without(lost, request)
            self._note_copy(checkpoint, Point(session=mount.session, position=mount.position))
            if start := mount.parent:
                self._note_copy(start, Point(session=mount.session, position=start.position))
            self._client._renewals.stop(lost.lease)
            fork = self._client._workspace(mount.model_dump(), lost._terms, is_new=True)
            return await self._install(index, fork)

    async def _fork_stranger(
        self, lost: AsyncWorkspace, checkpoint: Point, host: str | None
    ) -> AsyncWorkspace:
        """No one commit spans two families, so this is an ordinary fork with the child's labels."""
        client, labels = self._client, self._labels
        with contextlib.suppress(NotFound):
            labels = (await client.show(lost.session)).labels
        (session,) = (await client.fork(checkpoint, labels=labels, **self._options)).children
        inherited = (await client.show(session)).labels.keys() - labels.keys()
        await client.label(session, dict.fromkeys(inherited))
        with contextlib.suppress(Fenced):
            await lost.pause()
        terms = dataclasses.asdict(lost._terms)
        return await client.resume(session, host=host or "any", wait=self._wait, **terms)

    async def _roll_back_to_any_copy(
        self, lost: AsyncWorkspace, request: tuple[str, Point, str | None]
    ) -> RolledBack:
        """The checkpoint's own session may have been deleted or trimmed since it was copied."""
        _, checkpoint, host = request
        copies = sorted(self._copies.get(checkpoint, ()), key=lambda it: it.session != lost.session)
        calls = [self._unfinished[request]] if request in self._unfinished else []
        calls += (_RollBack(lost, it, host) for it in dict.fromkeys([checkpoint, *copies]))
        refusals = []
        for call in calls:
            self._unfinished[request] = call
            try:
                mount = await call.carry_out(self._wait)
            except ForklogError as failure:
                # A call that is still queued has made nothing.
                if not isinstance(failure, Unavailable) or failure._queued is not None:
                    del self._unfinished[request]
                if not isinstance(failure, NotFound | Trimmed):
                    raise
                refusals.append(failure)
            else:
                del self._unfinished[request]
                return mount
        raise refusals[0]

    async def _roll_back_without(
        self, lost: AsyncWorkspace, request: tuple[str, Point, str | None]
    ) -> RolledBack:
        """The lost session has been deleted, so a new child of the same start stands in for it."""
        client, refusals = self._client, []
        for start in self._copies.get(self.parent, [self.parent]):
            try:
                forks = await client.spawn(
                    start, 1, wait=self._wait, labels=self._labels, **self._options
                )
            except (NotFound, Trimmed) as refusal:
                refusals.append(refusal)
                continue
            forks[0]._terms = lost._terms
            self._note_copy(start, Point(session=forks[0].session, position=start.position))
            try:
                return await self._roll_back_to_any_copy(forks[0], (forks[0].lease, *request[1:]))
            finally:
                with contextlib.suppress(ForklogError):
                    await client.delete(forks[0].session, force=True)
        raise refusals[0]

    async def _exists(self, session: str) -> bool:
        with contextlib.suppress(NotFound):
            return bool(await self._client.show(session))
        return False

    def _note_copy(self, original: Point, duplicate: Point) -> None:
        if duplicate not in self._copies:
            self._copies[duplicate] = self._copies.setdefault(original, [original])
            self._copies[duplicate].append(duplicate)

    async def _install(self, index: int, new: AsyncWorkspace) -> AsyncWorkspace:
        old, self._children[index] = self._children[index], new
        new._service_changes = old._service_changes
        await new._give_service_changes()
        return new

    async def _take_over(self, lost: AsyncWorkspace, host: str | None) -> AsyncWorkspace:
        terms = dataclasses.asdict(lost._terms)
        return await self._client.resume(
            lost.session, host=host, takeover=True, wait=self._wait, **terms
        )

    async def _discard(self, call: _RollBack) -> None:
        """No caller has been given the session of a `roll_back` that did not finish."""
        with contextlib.suppress(ForklogError):
            mount = await call.carry_out(Wait(timeout=0, for_running_trial=True))
            await self._client.delete(mount.session, force=True)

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
            await lost._mover.stop()
            try:
                moved = await self._take_over(lost, host)
            except NotFound:
                if host is not None:
                    raise
                moved = await self._take_over(lost, "any")
            return await self._install(index, moved)

    async def pause(self) -> list[Point]:
        """Pauses every child that it can, and only then raises the first failure."""
        pauses = [asyncio.ensure_future(child.pause()) for child in self._children]
        await asyncio.gather(*pauses, return_exceptions=True)
        return [pause.result() for pause in pauses]

    async def _leave(self) -> None:
        self._has_left.set()
        await asyncio.gather(*(it.wait() for it in self._under_way))
        try:
            await self.pause()
        finally:
            await asyncio.gather(*map(self._discard, self._unfinished.values()))


def _family_of(session: str) -> str:
    return session.rpartition("-")[0]
