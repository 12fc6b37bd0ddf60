"""Mounted sessions, which pause when their `with` block ends."""

from __future__ import annotations

import asyncio
import contextlib
import os
import shutil
from collections.abc import Iterator, Mapping, Sequence
from copy import deepcopy
from pathlib import Path
from typing import TYPE_CHECKING, Literal, Self, TypedDict, Unpack

from . import _commands
from ._config import StrPath, as_list, check_keywords, key_or_fresh, secret_paths
from ._exec import AsyncProcess, ExecOptions, StartOptions
from ._files import Owner
from ._output import OUTPUT_BYTES_MAX, CompletedCommand
from ._ports import AsyncForward
from ._startup import StartupOptions
from .errors import ForklogError, Invalid, NotFound, Trimmed, Unavailable
from .models import Point, Resumed, ServiceList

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
        self.path = Path(resumed.path)
        """On `host`, which may be another machine. A link under it can lead anywhere there, so
        use `write_file` and `read_file` for a workspace that an agent has touched."""
        self.lease = resumed.lease
        self.epoch = resumed.epoch
        self.position = resumed.position
        """The position at which it was mounted."""
        self.ended = resumed.ended
        """Whether the lease had ended before a repeated `spawn` gave this. It then has no mount."""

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
        return f"<workspace {self.session} on {self.host} at {self.path}>"


class _Pausing:
    async def pause(self) -> object:
        raise NotImplementedError

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        # Under anyio every `await` is cancelled until its scope is left, so one shield is too few.
        pausing, cancelled = asyncio.create_task(self.pause()), None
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
    ) -> None:
        super().__init__(resumed)
        self.resumed = resumed
        self.owner = owner
        self.fsync = fsync
        self.ttl = ttl
        self._client = client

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
        self, *, after: int | None = None, **changes: Unpack[StartupOptions]
    ) -> ServiceList:
        """Starts the session's services, unless a command has, and says how they are doing.

        Nothing records the `changes`, so they may have secrets. They hold only for this lease's
        services. Given an answer's `revision` as `after`, it waits up to 10 s for news.
        """
        return await self._client.services(self.lease, after=after, **changes)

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


class AsyncWorkspaces(_Pausing):
    """The children of one `spawn`, in order."""

    def __init__(
        self,
        client: AsyncClient,
        parent: Point,
        children: list[AsyncWorkspace],
        labels: Mapping[str, str] | None = None,
        limits: SessionOptions | None = None,
    ) -> None:
        self.parent = parent
        self._client = client
        self._children = children
        self._labels = dict(labels or {})
        self._limits: SessionOptions = deepcopy(limits) or {}
        self._abandoned: list[AsyncWorkspace] = []
        # Where each checkpoint's files are in the session that last carried on from it.
        self._copies: dict[Point, Point] = {}
        # The key of each `roll_back` whose outcome is unknown, so that a repeat finds its mount.
        self._keys: dict[tuple[str, Point, str | None], str] = {}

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

        The new session starts where the child did, so its `diff` has the earlier steps too. The
        child's old session is left for the caller to delete. After `Unavailable`, make the same
        call again.
        """
        lost = self._children[index]
        try:
            fork = await self._carry_on(lost, checkpoint, host)
        except NotFound:
            if checkpoint not in self._copies:
                raise
            fork = await self._carry_on(lost, self._copies[checkpoint], host)
        self._copies[checkpoint] = Point(session=fork.session, position=fork.position)
        self._children[index] = fork
        self._abandoned.append(lost)
        return fork

    async def _carry_on(
        self, lost: AsyncWorkspace, checkpoint: Point, host: str | None
    ) -> AsyncWorkspace:
        request = (lost.lease, checkpoint, host)
        key = key_or_fresh(self._keys.pop(request, None))
        try:
            return await self._mount_copy(lost, checkpoint, host, key)
        except (Unavailable, asyncio.CancelledError):
            self._keys[request] = key
            raise

    async def _mount_copy(
        self, lost: AsyncWorkspace, checkpoint: Point, host: str | None, key: str
    ) -> AsyncWorkspace:
        if session := await self._replay(checkpoint, key):
            return await self._client.resume(
                session,
                host=host or "any",
                owner=lost.owner,
                fsync=lost.fsync,
                ttl=lost.ttl,
                key=f"{key}/resume",
            )
        (fork,) = await self._client.spawn(
            checkpoint,
            1,
            hosts=[host] if host else [],
            owner=lost.owner,
            fsync=lost.fsync,
            ttl=lost.ttl,
            labels=self._labels,
            key=key,
            **self._limits,
        )
        return fork

    async def _replay(self, checkpoint: Point, key: str) -> str | None:
        """Forks a child's start and fast-forwards that to `checkpoint`, if there are steps between.

        A fast-forward keeps every time and inode number, so the files are those of a plain fork.
        """
        if all(it.session != checkpoint.session for it in self._children + self._abandoned):
            return None
        parent = (await self._client.show(checkpoint.session)).parent
        if parent is None or parent.position == checkpoint.position:
            return None
        start = Point(session=checkpoint.session, position=parent.position)
        try:
            return await self._fast_forward(start, checkpoint, f"{key}/start")
        except Trimmed:
            pass
        # The session that the child was forked from may still have the files of its start.
        with contextlib.suppress(NotFound, Trimmed):
            session = await self._fast_forward(self.parent, checkpoint, f"{key}/parent")
            if await anext(self._client.diff(session, since=checkpoint), None) is None:
                return session
            await self._client.delete(session)
        message = f"the start of {checkpoint.session} is gone, so its diff would lack steps"
        raise Trimmed(message, f"`spawn` {checkpoint} instead")

    async def _fast_forward(self, start: Point, checkpoint: Point, key: str) -> str:
        forked = await self._client.fork(start, labels=self._labels, key=key, **self._limits)
        (session,) = forked.children
        if not (await self._client.merge(checkpoint, session, key=f"{key}/merge")).applied:
            raise Invalid(f"{checkpoint} conflicts with its own start", "`spawn` it instead")
        return session

    async def take_over(self, index: int, *, host: str | None = None) -> AsyncWorkspace:
        """Replaces a preempted child with a new mount of what it last saved.

        A save can fall in the middle of a command, so `roll_back` is usually what a trainer wants.
        With no `host`, it mounts on this machine if that runs one, and otherwise on any.
        """
        lost = self._children[index]
        try:
            moved = await self._client.resume(
                lost.session,
                host=host,
                takeover=True,
                owner=lost.owner,
                fsync=lost.fsync,
                ttl=lost.ttl,
            )
        except NotFound:
            if host is not None:
                raise
            return await self.take_over(index, host="any")
        self._children[index] = moved
        return moved

    async def pause(self) -> list[Point]:
        """Pauses every child that it can, and only then raises the first failure."""
        pauses = [asyncio.ensure_future(child.pause()) for child in self._children]
        # Nothing depends on what an abandoned child saves, but its lease may still be held.
        releases = [child.pause() for child in self._abandoned]
        await asyncio.gather(*pauses, *releases, return_exceptions=True)
        return [pause.result() for pause in pauses]
