"""A Harbor environment: `harbor run --env forklog.harbor:ForklogEnvironment`.

Each trial is a session of the base that is named as its task's `docker_image`.
"""

import asyncio
import os
from pathlib import Path

from harbor.environments.base import BaseEnvironment, ExecResult
from harbor.environments.capabilities import (
    EnvironmentCapabilities,
    EnvironmentResourceCapabilities,
)
from harbor.environments.definition import COMPOSE_FILE_NAME
from harbor.environments.options import EnvironmentOptions
from pydantic import Field

from ._disposable import TTL, DisposableSession
from .errors import TimedOut
from .workspace import AsyncWorkspace


class ForklogOptions(EnvironmentOptions):
    base: str | None = Field(
        default=None, description="The base to start from, in place of the task's docker_image."
    )
    ttl: float = Field(
        default=TTL, ge=1, description="Seconds for which a trial's mount outlives a dead Harbor."
    )
    offline: bool = Field(
        default=False, description="Run tasks that ask for the network on hosts that have none."
    )


class ForklogEnvironment(BaseEnvironment):
    options_model = ForklogOptions
    options: ForklogOptions
    _session: DisposableSession | None = None

    @staticmethod
    def type() -> str:
        return "forklog"

    @property
    def capabilities(self) -> EnvironmentCapabilities:
        return EnvironmentCapabilities(disable_internet=True)

    @classmethod
    def resource_capabilities(cls) -> EnvironmentResourceCapabilities:
        """A container's limits are its host's, so a task can set none."""
        return EnvironmentResourceCapabilities()

    @property
    def workspace(self) -> AsyncWorkspace:
        if self._session is None:
            raise RuntimeError("the environment is not running")
        return self._session.workspace

    @property
    def _base(self) -> str:
        return self.options.base or self.task_env_config.docker_image or ""

    def _validate_definition(self) -> None:
        if (self.environment_dir / COMPOSE_FILE_NAME).exists():
            raise ValueError(f"forklog runs one container, and cannot follow {COMPOSE_FILE_NAME}")
        if not self._base:
            raise ValueError(
                "forklog builds no Dockerfile: import the task's image with `forklog import --oci`,"
                " and give its name as the task's docker_image or with `--ek base=NAME`"
            )

    async def start(self, force_build: bool) -> None:
        if force_build:
            raise ValueError("forklog builds no image: import the new one with --from")
        labels = {"framework": "harbor", "task": self.environment_name, "trial": self.session_id}
        self._session = await DisposableSession.start(self._base, labels, self.options.ttl)
        await self._check_network()
        if workdir := self.task_env_config.workdir:
            await self._make_directory(workdir)
        await self._upload_environment_dir_after_start()
        made = await self.ensure_dirs(self._mount_targets(writable_only=True))
        if made is not None and made.return_code != 0:
            raise RuntimeError(f"cannot make the directories for logs: {made.stderr}")

    async def stop(self, delete: bool) -> None:
        session, self._session = self._session, None
        if session is not None:
            await session.end(keep=not delete)

    async def exec(
        self,
        command: str,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        try:
            done = await self.workspace.exec(
                *("bash", "-c", command),
                cwd=cwd or self.task_env_config.workdir,
                env=self._merge_env(env),
                user=self._resolve_user(user),
                time_limit=timeout_sec or None,
            )
        except TimedOut as cause:
            # Harbor would take a TimeoutError for the end of the agent's own time.
            raise RuntimeError(f"Command timed out after {timeout_sec} seconds") from cause
        stdout, stderr = (it.decode(errors="replace") for it in (done.stdout, done.stderr))
        return ExecResult(stdout=stdout, stderr=stderr, return_code=done.returncode)

    async def upload_file(self, source_path: Path | str, target_path: str) -> None:
        await self.workspace.put(source_path, target_path)

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        """The target keeps its own mode, since the source is often a private temporary copy."""
        await self._make_directory(target_dir)
        for name in await asyncio.to_thread(os.listdir, source_dir):
            await self._upload_entry(Path(source_dir, name), f"{target_dir}/{name}")

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        await asyncio.to_thread(Path(target_path).parent.mkdir, parents=True, exist_ok=True)
        await self.workspace.get(source_path, target_path)

    async def download_dir(self, source_dir: str, target_dir: Path | str) -> None:
        await self.download_dir_with_exclusions(
            source_dir=source_dir, target_dir=target_dir, exclude=[]
        )

    async def _upload_entry(self, source: Path, target: str) -> None:
        """`put` would follow a source that is itself a symlink."""
        if await asyncio.to_thread(source.is_symlink):
            link = await asyncio.to_thread(os.readlink, source)
            await self._as_root("ln", "-sfn", "--", link, target)
        else:
            await self.workspace.put(source, target)

    async def _make_directory(self, path: str) -> None:
        await self._as_root("mkdir", "-p", "--", path)

    async def _as_root(self, *words: str) -> bytes:
        done = await self.workspace.exec(*words, user=0, cwd="/")
        if done.returncode != 0:
            raise RuntimeError(f"{words[0]} failed: {done.stderr.decode(errors='replace')}")
        return done.stdout

    async def _check_network(self) -> None:
        """The host decides this, and a task under the wrong policy would get a wrong reward."""
        has_network = len((await self._as_root("cat", "/proc/net/route")).splitlines()) > 1
        host = self.workspace.host
        if has_network and self._network_disabled:
            raise RuntimeError(f"the task forbids the network, but {host} has --container-network")
        if not has_network and not self._network_disabled and not self.options.offline:
            raise RuntimeError(
                f"the task asks for the network, but {host} has no --container-network;"
                " pass `--ek offline=true` if the task can do without"
            )
