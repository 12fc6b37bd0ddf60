"""A SWE-ReX deployment: `ForklogDeployment(image=NAME)`, in place of `DockerDeployment`.

It runs SWE-ReX's own server in a session of `image`, and reaches it through a forwarded port.
"""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import AsyncIterator, Coroutine, Mapping
from typing import Any, TypeVar, Unpack

import aiohttp
from swerex.deployment.abstract import AbstractDeployment
from swerex.deployment.hooks.abstract import CombinedDeploymentHook, DeploymentHook
from swerex.exceptions import DeploymentNotStartedError
from swerex.runtime.abstract import IsAliveResponse, UploadRequest, UploadResponse
from swerex.runtime.remote import RemoteRuntime

from . import _at_exit
from ._disposable import NO_HEALTHCHECK, Container, DisposableSession
from ._ports import AsyncForward
from ._stalls import Delay
from .blocking import _Facade
from .client import LimitOptions
from .errors import NotFound

T = TypeVar("T")

# As under Docker, an image that lacks the server installs it. The script's arguments are its own.
# The shell stays as process 1, since the server would reap no orphans.
SERVER = """if command -v swerex-remote > /dev/null; then swerex-remote "$@"
else python3 -m pip install pipx && python3 -m pipx run swe-rex "$@"; fi; exit"""
ANSWER_TIMEOUT, POLL_INTERVAL = 30.0, 0.25


class ForklogDeployment(AbstractDeployment):
    def __init__(
        self,
        image: str,
        *,
        env: Mapping[str, str] | None = None,
        port: int = 8000,
        startup_timeout: float = 180,
        logger: logging.Logger | None = None,
        **limits: Unpack[LimitOptions],
    ) -> None:
        """`port` is the server's own, in its container."""
        self.logger = logger or logging.getLogger(__name__)
        self._hooks = CombinedDeploymentHook()
        self._runtime: _Runtime | None = None
        self._token, self._port, self._startup_timeout = secrets.token_hex(), port, startup_timeout
        command = ["/bin/sh", "-c", SERVER, "sh", f"--auth-token={self._token}", f"--port={port}"]
        limits.setdefault("network", "out")
        self._wanted = Container(
            image, limits, command=command, env=env or {}, healthcheck=NO_HEALTHCHECK
        )

    def add_hook(self, hook: DeploymentHook) -> None:
        self._hooks.add_hook(hook)

    @property
    def runtime(self) -> RemoteRuntime:
        if self._runtime is None:
            raise DeploymentNotStartedError
        return self._runtime

    async def is_alive(self, *, timeout: float | None = None) -> IsAliveResponse:
        return await self.runtime.is_alive(timeout=timeout)

    async def start(self) -> None:
        if self._runtime is None:
            self._hooks.on_custom_step("Starting runtime")
            await _apart(self._start())

    async def stop(self) -> None:
        """Deletes the session, and then raises a failure of forklog's that no call has raised."""
        runtime, self._runtime = self._runtime, None
        if runtime is not None and _at_exit.is_left(runtime.session):
            await _apart(_end(runtime.session, runtime.forward))
            if not runtime.has_told:
                runtime.session.disturbance.check()

    async def _start(self) -> None:
        session = await DisposableSession.start(self._wanted, {"framework": "swe-rex"})
        _at_exit.note(session)
        forward = None
        try:
            forward = await session.workspace.forward(self._port)
            runtime = _Runtime(session, forward, self._token, self.logger)
            async with asyncio.timeout(self._startup_timeout):
                while not await RemoteRuntime.is_alive(runtime):
                    session.disturbance.check()
                    await asyncio.sleep(POLL_INTERVAL)
        except BaseException:
            await _end(session, forward)
            raise
        self._runtime = runtime


class _Runtime(RemoteRuntime):
    def __init__(
        self, session: DisposableSession, forward: AsyncForward, token: str, logger: logging.Logger
    ) -> None:
        host, port = f"http://{forward.host}", forward.port
        super().__init__(
            host=host, port=port, auth_token=token, timeout=ANSWER_TIMEOUT, logger=logger
        )
        self.session, self.forward = session, forward
        self.has_told = False

    async def _request(self, *arguments: Any, **options: Any) -> Any:
        async with self._reporting():
            return await super()._request(*arguments, **options)

    async def upload(self, request: UploadRequest) -> UploadResponse:
        async with self._reporting():
            return await super().upload(request)

    async def is_alive(self, *, timeout: float | None = None) -> IsAliveResponse:
        """SWE-ReX takes every failure for the death of its server."""
        earlier, began = self.forward.last_error, time.monotonic()
        held_up = self.session.disturbance.held_up
        if not (answer := await super().is_alive(timeout=timeout)):
            self._note_reset(earlier)
            await _apart(self._check(unanswered=(began, held_up)))
        return answer

    def _note_reset(self, earlier: Exception | None) -> None:
        reset, has_ended = self.forward.last_error, self.forward._running.done()
        # An agent can see to it that nothing listens. `_check` finds a session that has gone.
        if reset and (has_ended or reset is not earlier) and not isinstance(reset, NotFound):
            self.session._record(reset)

    @contextlib.asynccontextmanager
    async def _reporting(self) -> AsyncIterator[None]:
        """A failure of forklog's takes the place of any answer or error, so no model sees it."""
        earlier = self.forward.last_error
        try:
            yield
        except Exception as failure:
            if isinstance(failure, aiohttp.ClientError):
                self._note_reset(earlier)
            await _apart(self._check())
            raise
        await _apart(self._check())

    async def _check(self, unanswered: tuple[float, float] | None = None) -> None:
        """A forwarded answer says nothing of the stalls that may have spoiled it, so this asks.

        `unanswered` is when a request began whose time has run out, and `held_up` at that moment.
        """
        disturbance = self.session.disturbance
        try:
            with self.session.watching():
                await self.session.hear_of_losses()
                if unanswered is not None:
                    began, held_up = unanswered
                    stalled = self.session.client._servers.stalled_since(began)
                    disturbance.note_delay(stalled, Delay.HELD)
                    disturbance.time_ran_out(since=held_up)
        except Exception:
            self.has_told = True
            raise


async def _apart(work: Coroutine[Any, Any, T]) -> T:
    """SWE-agent makes an event loop for each call, which the lease and the port must outlast."""
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(work, _Facade(None)._loop))


async def _end(session: DisposableSession, forward: AsyncForward | None) -> None:
    try:
        if forward is not None:
            await forward.close()
    finally:
        await _at_exit.end(session)
