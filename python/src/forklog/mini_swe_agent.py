"""A mini-swe-agent environment: `environment_class: forklog.mini_swe_agent.ForklogEnvironment`.

It takes the settings of the Docker environment, and runs each command in a session of `image`.
"""

import asyncio
import concurrent.futures
import contextlib
import inspect
import io
import os
import re
import time
import traceback
from collections.abc import Iterator
from typing import Any

from minisweagent.agents.default import DefaultAgent
from minisweagent.environments.docker import DockerEnvironment, DockerEnvironmentConfig

from . import _at_exit
from ._clock import Clock
from ._disposable import NO_HEALTHCHECK, CannotStart, Container, DisposableSession
from .blocking import CLEAN_UP_WAIT, _Facade
from .client import LimitOptions
from .errors import Invalid, TimedOut
from .models import Move

CANNOT_RUN = 126
# The model reads both streams as one, so they must share a pipe to stay in order.
JOINING_STREAMS = ("/bin/sh", "-c", 'exec "$@" 2>&1', "sh")
# A submission is a command's output, which the Docker environment never cuts.
OUTPUT_BYTES_MAX = 256 << 20


class ForklogEnvironmentConfig(DockerEnvironmentConfig):
    cpus: float | None = None
    memory: str | None = None
    network: str = "out"
    carry_on: bool | None = None


class ForklogEnvironment(DockerEnvironment):
    config: ForklogEnvironmentConfig
    _session: DisposableSession | None = None

    def __init__(self, **settings: Any) -> None:
        self._runner, self._moves = _Facade(None), list[Move]()
        super().__init__(config_class=ForklogEnvironmentConfig, **settings)

    def _start_container(self) -> None:
        config = self.config
        if refused := [it for it in config.run_args if it != "--rm"]:
            raise CannotStart(f"forklog cannot follow {refused}: set `cpus`, `memory` or `network`")
        limits = LimitOptions(cpus=config.cpus, memory=config.memory, network=config.network)
        wanted = Container(
            config.image, limits, workdir=config.cwd, written=config.cwd, healthcheck=NO_HEALTHCHECK
        )
        starting = DisposableSession.start(
            wanted,
            {"framework": "mini-swe-agent"},
            carry_on=config.carry_on,
            on_move=self._moves.append,
        )
        self._session = self._runner._run(starting)
        _at_exit.note(self._session)

    def execute(
        self, action: dict[str, Any], cwd: str = "", *, timeout: int | None = None
    ) -> dict[str, Any]:
        """A failure of forklog's is raised and ends the run, so that no model is shown it."""
        if self._session is None:
            raise RuntimeError("the environment is not running")
        config, seconds = self.config, timeout or self.config.timeout
        passed = {name: os.environ[name] for name in config.forward_env if name in os.environ}
        env = passed | config.env
        running = self._session.exec(
            *JOINING_STREAMS,
            *_restoring([*self._session.image.env, *map("=".join, env.items())]),
            *(*config.interpreter, action.get("command", "")),
            cwd=cwd or config.cwd,
            env=env,
            time_limit=seconds,
            spares_daemons=True,
            output_limit=OUTPUT_BYTES_MAX,
        )
        result: dict[str, Any] = {"exception_info": ""}
        try:
            with self._giving_saves_back(self._session.disturbance.clock):
                done = self._runner._run(running)
            result |= {"output": _text(done.stdout + done.stderr), "returncode": done.returncode}
        except Invalid as refusal:
            result |= {"output": str(refusal), "returncode": CANNOT_RUN}
        except TimedOut as cause:
            said = f"The command timed out after {seconds} seconds"
            result |= {"output": _text(cause.stdout), "returncode": -1, "exception_info": said}
            result["extra"] = {"exception_type": "TimeoutExpired", "exception": said}
        self._check_finished(result)
        return result

    @contextlib.contextmanager
    def _giving_saves_back(self, clock: Clock) -> Iterator[None]:
        """The agent's limit on wall time must stand whenever the trial's `clock` does.

        An environment is not told of its agent, so this finds that among its callers.
        """
        stood = time.monotonic() - clock.read()
        try:
            yield
        finally:
            for frame, _ in traceback.walk_stack(inspect.currentframe()):
                agent = frame.f_locals.get("self")
                if isinstance(agent, DefaultAgent) and agent.env is self:
                    agent._start_time += time.monotonic() - clock.read() - stood
                    break

    def serialize(self) -> dict[str, Any]:
        """This goes into the run's trajectory."""
        data: dict[str, Any] = super().serialize()
        data["info"]["forklog_moves"] = [it.model_dump(mode="json") for it in self._moves]
        return data

    def cleanup(self) -> None:
        session, self._session = self._session, None
        if session is not None and _at_exit.is_left(session):
            ending = asyncio.run_coroutine_threadsafe(_at_exit.end(session), self._runner._loop)
            # The garbage collector may call this on the client's own thread.
            if asyncio._get_running_loop() is not self._runner._loop:
                concurrent.futures.wait([ending], CLEAN_UP_WAIT)


def _restoring(variables: list[str]) -> list[str]:
    """The words that give a command those variables again whose names a shell may drop."""
    dropped = [it for it in variables if not re.match(r"[A-Za-z_]\w*=", it, re.ASCII) and "=" in it]
    return ["env", "--", *dropped] if dropped else []


def _text(output: bytes) -> str:
    """The Docker environment reads in text mode, which also translates line ends."""
    return io.TextIOWrapper(io.BytesIO(output), encoding="utf-8", errors="replace").read()
