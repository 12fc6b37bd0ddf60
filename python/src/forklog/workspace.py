"""Mounted sessions, which pause when their `with` block ends."""

from __future__ import annotations

import asyncio
import contextlib
import os
import shutil
import signal
from collections.abc import Iterator, Mapping
from pathlib import Path
from subprocess import CompletedProcess
from typing import TYPE_CHECKING, Literal, Self

from ._config import StrPath
from .errors import ForklogError, Invalid
from .models import Point, Resumed

if TYPE_CHECKING:
    from .client import AsyncClient

Fsync = Literal["wait", "background"]


class Mount:
    """One lease on a session. It never comes to stand for another."""

    def __init__(self, resumed: Resumed) -> None:
        self.session = resumed.session
        self.host = resumed.host
        self.path = Path(resumed.path)
        """On `host`, which may be another machine."""
        self.lease = resumed.lease
        self.epoch = resumed.epoch
        self.position = resumed.position
        """The position at which it was mounted."""

    def command(self, *words: StrPath, in_place: bool = False) -> list[str]:
        """The arguments for `subprocess` that run `words` here, as `forklog enter` does.

        The command sees the workspace at its fixed path, and gets no token. The mount must be on
        this machine, and the `forklog` program in `FORKLOG_BIN` or on the `PATH`.
        """
        program = shutil.which(os.environ.get("FORKLOG_BIN") or "forklog")
        if program is None:
            raise Invalid("there is no `forklog` program", "put it on the PATH, or set FORKLOG_BIN")
        flags = ["--in-place"] if in_place else []
        return [program, "enter", str(self.path), *flags, "--", *(os.fspath(it) for it in words)]

    def __repr__(self) -> str:
        return f"<workspace {self.session} on {self.host} at {self.path}>"


class _Pausing:
    async def pause(self) -> object:
        raise NotImplementedError

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        try:
            await self.pause()
        except ForklogError as failure:
            if error is None:
                raise
            error.add_note(f"pausing failed too: {failure}")


class AsyncWorkspace(Mount, _Pausing):
    def __init__(
        self, client: AsyncClient, resumed: Resumed, owner: tuple[int, int] | None, fsync: Fsync
    ) -> None:
        super().__init__(resumed)
        self.resumed = resumed
        self.owner = owner
        self.fsync = fsync
        self._client = client

    async def run(
        self,
        *words: StrPath,
        stdin: bytes = b"",
        env: Mapping[str, str] | None = None,
        time_limit: float | None = None,
        in_place: bool = False,
    ) -> CompletedProcess[bytes]:
        """Runs a `command` to its end, and returns its exit status and output.

        The command is killed if the call is cancelled, or with `TimeoutError` after `time_limit`.
        """
        arguments, pipe = self.command(*words, in_place=in_place), asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *arguments, stdin=pipe, stdout=pipe, stderr=pipe, env=env, start_new_session=True
        )
        try:
            stdout, stderr = await asyncio.wait_for(process.communicate(stdin), time_limit)
        except BaseException:
            # Whatever the command started would hold its pipes open, so the whole group goes.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            await process.wait()
            raise
        return CompletedProcess(words, await process.wait(), stdout, stderr)

    async def sync(self) -> Point:
        """Saves every finished write. Raises `Fenced` if the lease was lost."""
        return await self._client.sync(self.lease)

    async def pause(self) -> Point:
        """Saves, releases the lease and unmounts. Safe to repeat."""
        return await self._client.pause(self.lease)


class AsyncWorkspaces(_Pausing):
    """The children of one `spawn`, in order."""

    def __init__(self, client: AsyncClient, parent: Point, children: list[AsyncWorkspace]) -> None:
        self.parent = parent
        self._client = client
        self._children = children

    def __len__(self) -> int:
        return len(self._children)

    def __getitem__(self, index: int) -> AsyncWorkspace:
        return self._children[index]

    def __iter__(self) -> Iterator[AsyncWorkspace]:
        return iter(self._children)

    async def take_over(self, index: int, *, host: str | None = None) -> AsyncWorkspace:
        """Replaces a preempted child with a new mount of what it last saved."""
        lost = self._children[index]
        moved = await self._client.resume(
            lost.session, host=host, takeover=True, owner=lost.owner, fsync=lost.fsync
        )
        self._children[index] = moved
        return moved

    async def pause(self) -> list[Point]:
        """Pauses every child that it can, and only then raises the first failure."""
        pauses = [asyncio.ensure_future(child.pause()) for child in self._children]
        await asyncio.gather(*pauses, return_exceptions=True)
        return [pause.result() for pause in pauses]
