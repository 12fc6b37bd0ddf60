"""The blocking API. It runs the asyncio one on a thread of its own, and adds no logic."""

from __future__ import annotations

import asyncio
import functools
import os
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

from ._config import StrPath
from ._exec import AsyncProcess, Printed
from ._holds import enter_block
from ._ports import AsyncForward
from .client import AsyncClient
from .errors import ForklogError, Invalid
from .models import Move, Resumed
from .workspace import AsyncWorkspace, AsyncWorkspaces, Mount

A = TypeVar("A")
T = TypeVar("T")
U = TypeVar("U")
P = ParamSpec("P")

# A second Ctrl-C ends this wait sooner.
CLEAN_UP_WAIT = 30.0


class _Threads(ThreadPoolExecutor):
    def submit(self, work: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """No pool takes work once the main thread has ended, yet clean-up must resolve names."""
        try:
            return super().submit(work, *args, **kwargs)
        except RuntimeError:
            if threading.main_thread().is_alive():
                raise
        done = Future[T]()
        done.set_result(work(*args, **kwargs))
        return done


_loops: dict[int, asyncio.AbstractEventLoop] = {}


def _loop_of(pid: int) -> asyncio.AbstractEventLoop:
    """Threads that come at once must get the same one. A lock could be held across `os.fork`."""
    if pid not in _loops:
        loop = asyncio.new_event_loop()
        loop.set_default_executor(_Threads(thread_name_prefix="forklog"))
        if _loops.setdefault(pid, loop) is loop:
            threading.Thread(target=loop.run_forever, name="forklog", daemon=True).start()
        else:
            loop.close()
    return _loops[pid]


class _Facade(Generic[A]):
    def __init__(self, inner: A, maker: _Facade[Any] | None = None) -> None:
        self._inner = inner
        self._pid = os.getpid()
        self._loop: asyncio.AbstractEventLoop = maker._loop if maker else _loop_of(self._pid)

    def _run(self, work: Coroutine[Any, Any, T]) -> T:
        if os.getpid() != self._pid:
            work.close()
            raise Invalid("this client belongs to the parent process", "make one in each process")
        has_ended = threading.Event()

        async def watched() -> T:
            try:
                return await work
            finally:
                has_ended.set()

        future = asyncio.run_coroutine_threadsafe(watched(), self._loop)
        try:
            return future.result()
        finally:
            # After Ctrl-C the process may exit at once, and the call has yet to kill its command.
            if future.cancel():
                has_ended.wait(CLEAN_UP_WAIT)


def _making(
    convert: Callable[[T, _Facade[Any]], U],
    method: Callable[Concatenate[A, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[_Facade[A], P], U]:
    @functools.wraps(method, assigned=["__name__", "__doc__"])
    def call(self: _Facade[A], /, *args: P.args, **kwargs: P.kwargs) -> U:
        return convert(self._run(method(self._inner, *args, **kwargs)), self)

    return call


def _blocking(
    method: Callable[Concatenate[A, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[_Facade[A], P], T]:
    return _making(lambda answer, _: answer, method)


def _iterating(
    method: Callable[Concatenate[A, P], AsyncIterator[T]],
) -> Callable[Concatenate[_Facade[A], P], Iterator[T]]:
    @functools.wraps(method, assigned=["__name__", "__doc__"])
    def call(self: _Facade[A], /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        items = method(self._inner, *args, **kwargs)

        async def advance() -> T | None:
            return await anext(items, None)

        while (item := self._run(advance())) is not None:
            yield item

    return call


class Process(_Facade[AsyncProcess]):
    """As `AsyncProcess`, but each method blocks. One thread may read while another writes."""

    def __init__(self, inner: AsyncProcess, maker: _Facade[Any]) -> None:
        super().__init__(inner, maker)
        self.key = inner.key

    read = _blocking(AsyncProcess.read)
    write = _blocking(AsyncProcess.write)
    send_signal = _blocking(AsyncProcess.send_signal)
    resize = _blocking(AsyncProcess.resize)
    kill = _blocking(AsyncProcess.kill)
    wait = _blocking(AsyncProcess.wait)
    __exit__ = _blocking(AsyncProcess.__aexit__)

    @property
    def ended(self) -> bool:
        return self._inner.ended

    def __enter__(self) -> Self:
        return self

    def __iter__(self) -> Iterator[Printed]:
        return iter(self.read, Printed())


class Forward(_Facade[AsyncForward]):
    """As `AsyncForward`, but each method blocks. The client's own thread carries the bytes."""

    def __init__(self, inner: AsyncForward, maker: _Facade[Any]) -> None:
        super().__init__(inner, maker)
        self.host, self.port, self.address = inner.host, inner.port, inner.address

    wait = _blocking(AsyncForward.wait)
    close = _blocking(AsyncForward.close)
    __exit__ = _blocking(AsyncForward.__aexit__)

    @property
    def last_error(self) -> ForklogError | None:
        return self._inner.last_error

    def __enter__(self) -> Self:
        return self


class Workspace(Mount, _Facade[AsyncWorkspace]):
    """A mounted session, which pauses when its `with` block ends."""

    @property
    def resumed(self) -> Resumed:
        return self._inner.resumed

    @property
    def moves(self) -> list[Move]:
        return self._inner.moves

    def _pin(self, reason: str) -> None:
        self._inner._pin(reason)

    run = _blocking(AsyncWorkspace.run)
    exec = _blocking(AsyncWorkspace.exec)
    start = _making(Process, AsyncWorkspace.start)
    services = _blocking(AsyncWorkspace.services)
    processes = _blocking(AsyncWorkspace.processes)
    forward = _making(Forward, AsyncWorkspace.forward)
    write_file = _blocking(AsyncWorkspace.write_file)
    put = _blocking(AsyncWorkspace.put)
    read_file = _blocking(AsyncWorkspace.read_file)
    get = _blocking(AsyncWorkspace.get)
    sync = _blocking(AsyncWorkspace.sync)
    pause = _blocking(AsyncWorkspace.pause)
    __exit__ = _blocking(AsyncWorkspace.__aexit__)

    def __enter__(self) -> Self:
        enter_block(self._inner._members, None)
        return self


class Workspaces(_Facade[AsyncWorkspaces]):
    """The children of one `spawn`, in order. All pause when its `with` block ends."""

    def __init__(self, inner: AsyncWorkspaces, maker: _Facade[Any]) -> None:
        super().__init__(inner, maker)
        self.parent = inner.parent

    take_over = _making(Workspace, AsyncWorkspaces.take_over)
    roll_back = _making(Workspace, AsyncWorkspaces.roll_back)
    pause = _blocking(AsyncWorkspaces.pause)
    __exit__ = _blocking(AsyncWorkspaces.__aexit__)

    def __enter__(self) -> Self:
        enter_block(self._inner._members, None)
        return self

    def __len__(self) -> int:
        return len(self._inner)

    def __getitem__(self, index: int) -> Workspace:
        return Workspace(self._inner[index], self)

    def __iter__(self) -> Iterator[Workspace]:
        return (Workspace(child, self) for child in self._inner)


class Client(_Facade[AsyncClient]):
    """As `AsyncClient`, but each method blocks. Any number of threads may share one."""

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: StrPath | None = None,
        cluster: StrPath | None = None,
        timeout: float = 30,
    ) -> None:
        super().__init__(AsyncClient(url, token=token, ca=ca, cluster=cluster, timeout=timeout))

    def __enter__(self) -> Self:
        return self

    __exit__ = _blocking(AsyncClient.__aexit__)
    close = _blocking(AsyncClient.close)

    import_dir = _blocking(AsyncClient.import_dir)
    import_image = _blocking(AsyncClient.import_image)
    pull = _blocking(AsyncClient.pull)
    build = _blocking(AsyncClient.build)
    commit = _blocking(AsyncClient.commit)
    export = _blocking(AsyncClient.export)
    create = _blocking(AsyncClient.create)
    resume = _making(Workspace, AsyncClient.resume)
    sync = _blocking(AsyncClient.sync)
    pause = _blocking(AsyncClient.pause)
    renew = _blocking(AsyncClient.renew)
    exec = _blocking(AsyncClient.exec)
    start = _making(Process, AsyncClient.start)
    services = _blocking(AsyncClient.services)
    processes = _blocking(AsyncClient.processes)
    background_commands = _blocking(AsyncClient.background_commands)
    forward = _making(Forward, AsyncClient.forward)
    write_file = _blocking(AsyncClient.write_file)
    put = _blocking(AsyncClient.put)
    read_file = _blocking(AsyncClient.read_file)
    get = _blocking(AsyncClient.get)
    unsaved = _blocking(AsyncClient.unsaved)
    fork = _blocking(AsyncClient.fork)
    spawn = _making(Workspaces, AsyncClient.spawn)
    merge = _blocking(AsyncClient.merge)
    merge_many = _blocking(AsyncClient.merge_many)
    delete = _blocking(AsyncClient.delete)
    delete_labelled = _blocking(AsyncClient.delete_labelled)
    delete_base = _blocking(AsyncClient.delete_base)
    label = _blocking(AsyncClient.label)
    trim = _blocking(AsyncClient.trim)

    show = _blocking(AsyncClient.show)
    show_lease = _blocking(AsyncClient.show_lease)
    show_base = _blocking(AsyncClient.show_base)
    sessions = _iterating(AsyncClient.sessions)
    bases = _iterating(AsyncClient.bases)
    build_cache = _iterating(AsyncClient.build_cache)
    log = _iterating(AsyncClient.log)
    graph = _blocking(AsyncClient.graph)
    ls = _iterating(AsyncClient.ls)
    diff = _iterating(AsyncClient.diff)
    read = _blocking(AsyncClient.read)

    check = _blocking(AsyncClient.check)
    gc = _blocking(AsyncClient.gc)
    du = _blocking(AsyncClient.du)
    status = _blocking(AsyncClient.status)
    overview = _blocking(AsyncClient.overview)
    top = _blocking(AsyncClient.top)
    quota = _blocking(AsyncClient.quota)
    hosts = _blocking(AsyncClient.hosts)
    drain = _blocking(AsyncClient.drain)
    add_shards = _blocking(AsyncClient.add_shards)
