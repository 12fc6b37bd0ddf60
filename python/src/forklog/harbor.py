"""A Harbor environment: `harbor run --env forklog.harbor:ForklogEnvironment`.

Each trial is a session of the base that is named as its task's `docker_image`.
"""

import asyncio
import os
import weakref
from pathlib import Path
from uuid import UUID

from harbor.environments.base import BaseEnvironment, ExecResult
from harbor.environments.capabilities import (
    EnvironmentCapabilities,
    EnvironmentResourceCapabilities,
)
from harbor.environments.definition import COMPOSE_FILE_NAME, DOCKERFILE_NAME
from harbor.environments.options import EnvironmentOptions
from harbor.models.trial.config import ResourceMode
from pydantic import Field

from ._disposable import TTL, CannotStart, Container, DisposableSession
from .client import LimitOptions
from .errors import Invalid, TimedOut
from .workspace import AsyncWorkspace

CANNOT_RUN = 126


class ForklogOptions(EnvironmentOptions):
    base: str | None = Field(
        default=None, description="The agent's base, in place of the task's docker_image."
    )
    verifier_base: str | None = Field(
        default=None, description="The base of a verifier that has an image of its own."
    )
    ttl: float = Field(
        default=TTL, ge=1, description="Seconds for which a trial's mount outlives a dead Harbor."
    )
    offline: bool = Field(
        default=False, description="Give no network even to tasks that ask for one."
    )


class ForklogEnvironment(BaseEnvironment):
    options_model = ForklogOptions
    options: ForklogOptions
    _session: DisposableSession | None = None
    _is_running = False

    @staticmethod
    def type() -> str:
        return "forklog"

    @property
    def capabilities(self) -> EnvironmentCapabilities:
        """Harbor refuses a task that asks for more, such as a GPU or a list of host names."""
        return EnvironmentCapabilities(
            disable_internet=True,
            network_allowlist=True,
            network_allowlist_ipv4_addresses=True,
            network_allowlist_ipv4_cidrs=True,
        )

    @classmethod
    def resource_capabilities(cls) -> EnvironmentResourceCapabilities:
        """A session has limits, and reserves nothing."""
        return EnvironmentResourceCapabilities(
            cpu_limit=True, memory_limit=True, fractional_cpus=True
        )

    @property
    def workspace(self) -> AsyncWorkspace:
        return self._running.workspace

    @property
    def _running(self) -> DisposableSession:
        if self._session is None or not self._is_running:
            raise RuntimeError("the environment is not running")
        return self._session

    @property
    def _base(self) -> str:
        # Harbor gives every environment of a trial the same options. It turns this upload off only
        # for a verifier whose tests come in an image of its own.
        is_agents = self._enable_environment_dir_upload
        named = self.options.base if is_agents else self.options.verifier_base
        return named or self.task_env_config.docker_image or ""

    def _validate_definition(self) -> None:
        if (self.environment_dir / COMPOSE_FILE_NAME).exists():
            raise ValueError(f"forklog runs one container, and cannot follow {COMPOSE_FILE_NAME}")
        if self._host_mounts:
            raise ValueError("forklog runs on other machines, and can mount nothing of this one")
        if not self._base:
            option = "base" if self._enable_environment_dir_upload else "verifier_base"
            raise ValueError(
                f"forklog builds no Dockerfile: build the image of {self.environment_dir}, and"
                f" name it as the docker_image or with `--ek {option}=NAME`"
            )

    async def start(self, force_build: bool) -> None:
        if force_build and (self.environment_dir / DOCKERFILE_NAME).exists():
            raise ValueError("forklog builds no image: import the new one with --from")
        if self.context_id is not None:
            # A separate verifier would score whatever was left of an agent that forklog cut short.
            first = _FIRST_OF_TRIAL.setdefault(self.context_id, self)
            if first is not self and first._session is not None:
                first._session.check()
        labels = {"framework": "harbor", "task": self.environment_name, "trial": self.session_id}
        wanted = Container(self._base, self._limits(), env=self._startup_env())
        self._session = await DisposableSession.start(wanted, labels, self.options.ttl)
        self._is_running, self._checked_users = True, set[str | int | None]()
        await self._check_storage()
        if workdir := self.task_env_config.workdir:
            await self._make_directory(workdir)
        await self._check_user()
        await self._upload_environment_dir_after_start()
        made = await self.ensure_dirs(self._mount_targets(writable_only=True))
        if made is not None and made.return_code != 0:
            raise CannotStart(f"cannot make the directories for logs: {made.stderr}")

    async def stop(self, delete: bool) -> None:
        was_running, self._is_running = self._is_running, False
        if was_running and self._session is not None:
            await self._session.end(keep=not delete)

    async def exec(
        self,
        command: str,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        await self._check_user()
        try:
            done = await self._running.exec(
                *("bash", "-c", command),
                cwd=cwd or self.task_env_config.workdir,
                env=self._merge_env(env),
                user=self._resolve_user(user),
                time_limit=timeout_sec or None,
            )
        except TimedOut as cause:
            # Harbor would take a TimeoutError for the end of the agent's own time.
            raise RuntimeError(f"Command timed out after {timeout_sec} seconds") from cause
        except Invalid as refusal:
            # Docker also gives an exit code for a directory or a user that is not there.
            return ExecResult(stdout="", stderr=str(refusal), return_code=CANNOT_RUN)
        stdout, stderr = (it.decode(errors="replace") for it in (done.stdout, done.stderr))
        return ExecResult(stdout=stdout, stderr=stderr, return_code=done.returncode)

    async def upload_file(self, source_path: Path | str, target_path: str) -> None:
        with self._running.guarded() as workspace:
            await workspace.put(source_path, target_path)

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        """The target keeps its own mode, since the source is often a private temporary copy."""
        await self._make_directory(target_dir)
        for name in await asyncio.to_thread(os.listdir, source_dir):
            await self._upload_entry(Path(source_dir, name), f"{target_dir}/{name}")

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        await asyncio.to_thread(Path(target_path).parent.mkdir, parents=True, exist_ok=True)
        with self._running.guarded() as workspace:
            await workspace.get(source_path, target_path)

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
            await self.upload_file(source, target)

    async def _make_directory(self, path: str) -> None:
        await self._as_root("mkdir", "-p", "--", path)

    async def _as_root(self, *words: str) -> bytes:
        done = await self._running.exec(*words, user=0, cwd="/")
        if done.returncode != 0:
            raise RuntimeError(f"{words[0]} failed: {done.stderr.decode(errors='replace')}")
        return done.stdout

    def _limits(self) -> LimitOptions:
        limits = LimitOptions(cpus=self._resource_limit_value("cpu", auto_mode=ResourceMode.LIMIT))
        if mebibytes := self._resource_limit_value("memory", auto_mode=ResourceMode.LIMIT):
            limits["memory"] = mebibytes << 20
        if self._network_disabled or self.options.offline:
            limits["network"] = "none"
        elif self._network_is_allowlist:
            allowed = self.network_policy.allowed_hosts
            limits["network"] = [it if "/" in it else f"{it}/32" for it in allowed]
        else:
            limits["network"] = "out"
        return limits

    async def _check_storage(self) -> None:
        """A mount gives its host's quota as its size. Docker sets no limit at all."""
        if wanted := self._effective_storage_mb:
            sizes = await self._running.require("stat", "-f", "-c", "%a %S", "/", user=0, cwd="/")
            blocks, block_bytes = map(int, sizes.split())
            if (room := blocks * block_bytes >> 20) < wanted:
                message = f"the task asks for {wanted} MiB of storage, and its host gives {room}"
                raise CannotStart(f"{message}: raise the host's --quota-mib")

    async def _check_user(self) -> None:
        """Harbor names the agent's user and the verifier's only as their turns come."""
        if (user := self.default_user) not in self._checked_users:
            await self._running.require("bash", "-c", ":", user=user, cwd="/")
            self._checked_users.add(user)


# The agent's environment of each trial that is under way.
_FIRST_OF_TRIAL = weakref.WeakValueDictionary[UUID, ForklogEnvironment]()
