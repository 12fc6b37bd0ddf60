"""A Harbor environment: `harbor run --env forklog.harbor:ForklogEnvironment`.

Each trial is a session of its task's `docker_image`, or of a base built from its Dockerfile.
"""

import asyncio
import contextlib
import copy
import dataclasses
import tarfile
import traceback
import weakref
from collections.abc import AsyncIterator, Generator, Iterator
from pathlib import Path, PurePosixPath
from typing import IO, Any, Self
from uuid import UUID

from harbor.environments.base import BaseEnvironment, ExecResult, transfer_tar_filter
from harbor.environments.capabilities import (
    EnvironmentCapabilities,
    EnvironmentResourceCapabilities,
)
from harbor.environments.definition import DOCKERFILE_NAME
from harbor.environments.options import EnvironmentOptions
from harbor.environments.tar_transfer import tar_pack_succeeded
from harbor.models.task.config import NetworkPolicy
from harbor.models.trial.config import ResourceMode
from harbor.trial.trial import Trial
from pydantic import Field

from . import _copies, _harbor_tasks, _harbor_verifiers
from ._disposable import TTL, CannotStart, Container, DisposableSession
from ._disturbance import Disturbance
from ._recipes import BuildFailed
from .client import LimitOptions
from .errors import Invalid, TimedOut
from .search import Branch, Checkpoint
from .workspace import AsyncWorkspace, Fsync

CANNOT_RUN = 126
RESTORE_TIME_LIMIT = 30
# It runs the programs that an upload needs, and changes nothing.
UPLOAD_TRIAL = "mkdir -p -- / && touch -c -h -d @0 /proc/none"
# It makes each of its arguments a directory again, in order, and leaves directories as they are.
# A link to a directory counts as one, unless it leads to where no file is saved.
RESTORE_DIRECTORIES = """for it; do
    [ -L "$it" ] && case $(cd -P "$it" && pwd -P)/ in /dev/*|/proc/*|/sys/*) rm -f -- "$it"; esac
    [ -d "$it" ] || { [ ! -e "$it" ] && [ ! -L "$it" ] || rm -f -- "$it"; mkdir -m 777 -- "$it"; }
done"""
# Of each stream, where Docker's provider has no limit but its machine's memory. Past it a line says
# how much is left out. To fail the trial instead would let an agent void its own 0.
OUTPUT_BYTES_MAX = 256 << 20


# Harbor tells by an exception's name whether a reward is valid, and takes it to be so after any
# name that it does not know. These two are among its names for failures of the infrastructure.
class RuntimeRequestError(RuntimeError):
    """forklog has disturbed the trial. Its cause says how."""


class SandboxBuildFailedError(ValueError):
    """The task asks for an environment that forklog cannot make."""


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
    fsync: Fsync | None = Field(
        default=None, description="With `wait`, a program's fsync waits for the store."
    )
    offline: bool = Field(
        default=False, description="Give no network even to tasks that ask for one."
    )


class ForklogEnvironment(BaseEnvironment):
    options_model = ForklogOptions
    options: ForklogOptions
    _started: Branch | None = None
    _disturbance: Disturbance | None = None
    _trial: Trial | None = None
    _is_running = False
    _are_mounts_checked = True
    _mirrors: dict[tuple[str, Path], _copies.Mirror]

    def __init__(self, *arguments: Any, **options: Any) -> None:
        """An exception here would end Harbor's whole job, so a refusal waits for `start`."""
        self._is_constructed = False
        self._refusal: Exception | None = None
        try:
            super().__init__(*arguments, **options)
        except (ValueError, RuntimeError) as refusal:
            self._refusal = refusal
        if not self._is_constructed:
            # Harbor compares the phases' networks halfway through, which a refused task now passes.
            # What fails again, such as a wrong option, is the job's mistake.
            try:
                super().__init__(*arguments, **options)
            except (ValueError, RuntimeError):
                if not self._is_constructed:
                    raise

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
            # A refused task never starts, and Harbor would end the job over its phases' networks.
            dynamic_network_policy=self._refusal is not None,
        )

    def validate_network_policy_support(self, network_policy: NetworkPolicy | None = None) -> None:
        if self._refusal is None:
            super().validate_network_policy_support(network_policy)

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
        return self._branch.session

    @property
    def _branch(self) -> Branch:
        if self._started is None or not self._is_running:
            raise RuntimeError("the environment is not running")
        return self._started

    async def checkpoint(self) -> Checkpoint:
        """Saves the files, for `restore` here or in any fork of this trial."""
        with self._reporting():
            return await self._branch.checkpoint()

    async def fork(self, count: int, *, entrypoint: bool | None = None) -> list[Self]:
        """Environments with these files and no processes, which end with the trial or at `stop`.

        If the task has an entrypoint, `entrypoint` must say whether it runs again in each.
        """
        with self._reporting():
            branches = await self._branch.fork(count, entrypoint)
        forks = [copy.copy(self) for _ in branches]
        for fork, branch in zip(forks, branches, strict=True):
            fork._started, fork._mirrors = branch, {}
        return forks

    async def restore(self, checkpoint: Checkpoint, *, entrypoint: bool | None = None) -> None:
        """Ends every process and takes the checkpoint's files, which a verifier then scores."""
        with self._reporting():
            await self._branch.restore(checkpoint, entrypoint)

    def _container(self, *, force_build: bool) -> Container:
        # Harbor gives every environment of a trial the same options. It turns this upload off only
        # for a verifier whose tests come in an image of its own.
        is_agents = self._enable_environment_dir_upload
        named = self.options.base if is_agents else self.options.verifier_base
        is_rebuilt = force_build and (self.environment_dir / DOCKERFILE_NAME).exists()
        base = named or ("" if is_rebuilt else self.task_env_config.docker_image or "")
        own = self.task_env_config
        written = "\n".join([own.workdir or "", *own.env, *own.env.values()])
        plain = Container(
            base,
            self._limits(),
            env=self._startup_env(),
            commands_workdir=own.workdir,
            written=written,
        )
        try:
            wanted = _harbor_tasks.container(self.environment_dir, plain, self._mount_targets())
        except ValueError as refusal:
            raise SandboxBuildFailedError(str(refusal)) from refusal
        if wanted.recipe is not None and self.options.offline:
            recipe = dataclasses.replace(wanted.recipe, is_offline=True)
            return dataclasses.replace(wanted, recipe=recipe)
        return wanted

    def _validate_definition(self) -> None:
        # This is the first of the checks with which Harbor's constructor ends.
        self._is_constructed = True
        if self._host_mounts:
            message = "forklog runs on other machines, and can mount nothing of this one"
            raise SandboxBuildFailedError(message)

    async def start(self, force_build: bool) -> None:
        if self._refusal is not None:
            raise SandboxBuildFailedError(str(self._refusal)) from self._refusal
        self._wanted = self._container(force_build=force_build)
        disturbance = Disturbance()
        is_verifiers = self._disturbance is None and self.context_id in _DISTURBANCES
        if self.context_id is not None:
            disturbance = _DISTURBANCES.setdefault(self.context_id, disturbance)
        self._disturbance, self._trial, self._mirrors = disturbance, _calling_trial(), {}
        if self._trial is not None and getattr(self._trial, "agent_environment", None) is self:
            _harbor_verifiers.guard(self._trial, disturbance, self._untouched)
        with self._reporting(), disturbance.watching():
            try:
                await self._start(disturbance)
            except asyncio.CancelledError:
                # Harbor may drop a verifier's timeout, and average the steps before it.
                if is_verifiers:
                    disturbance.record(CannotStart("a verifier's container did not start in time"))
                raise

    async def _start(self, disturbance: Disturbance) -> None:
        labels = {"framework": "harbor", "task": self.environment_name, "trial": self.session_id}
        ttl, fsync = self.options.ttl, self.options.fsync
        session = await DisposableSession.start(self._wanted, labels, ttl, disturbance, fsync)
        self._started = Branch(session)
        self._is_running, self._checked_users = True, set[str | int | None]()
        await self._check_storage()
        await self._running.require("/bin/sh", "-c", UPLOAD_TRIAL, user=0, cwd="/")
        if workdir := self.task_env_config.workdir:
            await self._running.require("mkdir", "-p", "--", workdir, user=0, cwd="/")
        await self._check_user()
        await self._upload_environment_dir_after_start()
        made = await self.ensure_dirs(self._mount_targets(writable_only=True))
        if made is not None and made.return_code != 0:
            raise CannotStart(f"cannot make the directories for logs: {made.stderr}")

    @contextlib.asynccontextmanager
    async def _untouched(self) -> AsyncIterator[Self]:
        """Another environment of this trial, as this one was at its start."""
        other, disturbance = copy.copy(self), self._running.disturbance
        other._is_running, other._trial, other._mirrors = False, None, {}
        try:
            with self._reporting(), disturbance.watching():
                await other._start(disturbance)
            await other.run_healthcheck()
            yield other
        finally:
            await other.stop(delete=True)

    async def stop(self, delete: bool) -> None:
        """A disturbance goes into the trial's record, since Harbor would average earlier steps.

        Raising it is not enough. Harbor drops what a separate verifier raises if its step already
        has an exception, such as the agent's timeout.
        """
        was_running, self._is_running = self._is_running, False
        try:
            with self._reporting():
                if was_running and self._started is not None:
                    await self._started.end(keep=not delete)
        except (RuntimeRequestError, SandboxBuildFailedError) as failure:
            if self._trial is not None:
                self._trial._record_exception(failure)
            raise

    @contextlib.contextmanager
    def with_default_user(self, user: str | int | None) -> Generator[None]:
        """Harbor runs each phase of a trial in this, so here its time limit shows."""
        with self._reporting(), super().with_default_user(user):
            try:
                yield
            except TimeoutError:
                if self._disturbance is not None:
                    self._disturbance.time_ran_out()
                raise
            finally:
                self._are_mounts_checked = False

    async def _restore_mounts(self) -> None:
        """Under Docker the directories for logs are mounts, which an agent cannot remove.

        Without them the verifier could write no reward, and so a 0 would become no score.
        """
        if self._are_mounts_checked:
            return
        targets = map(PurePosixPath, self._mount_targets(writable_only=True))
        paths = sorted({str(it) for target in targets for it in (target, *target.parents)})
        # The agent may have broken the shell too, and then the verifier fails as under Docker.
        with contextlib.suppress(Invalid, TimedOut):
            words = ("/bin/sh", "-c", RESTORE_DIRECTORIES, "sh", *paths)
            await self._running.exec(*words, user=0, cwd="/", time_limit=RESTORE_TIME_LIMIT)
        self._are_mounts_checked = True

    @contextlib.contextmanager
    def _reporting(self) -> Iterator[None]:
        """A disturbance takes the place of any result or error, but not of a cancellation."""
        try:
            yield
        except Exception:
            self._raise_if_disturbed()
            raise
        self._raise_if_disturbed()

    def _raise_if_disturbed(self) -> None:
        if self._disturbance is not None and (cause := self._disturbance.failure) is not None:
            if isinstance(cause, BuildFailed):
                raise SandboxBuildFailedError(str(cause)) from cause
            raise RuntimeRequestError(f"{type(cause).__name__}: {cause}") from cause

    async def exec(
        self,
        command: str,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        user = self._resolve_user(user)
        try:
            with self._reporting():
                await self._check_user()
                await self._restore_mounts()
                done = await self._running.exec(
                    *("bash", "-c", command),
                    cwd=cwd or self.task_env_config.workdir or self._wanted.workdir,
                    env={**self._wanted.env, **(self._merge_env(env) or {})},
                    user=self._wanted.user if user is None else user,
                    patience=timeout_sec or None,
                    output_limit=OUTPUT_BYTES_MAX,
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
        with self._reporting():
            await _copies.upload(self._running, Path(source_path), target_path)

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        with self._reporting():
            await self._restore_mounts()
            if mirror := self._mirrors.get((target_dir, Path(source_dir))):
                await mirror.upload(self._running, target_dir)
            else:
                await _copies.upload(self._running, Path(source_dir), target_dir)

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        with self._reporting():
            await self._restore_mounts()
            await _copies.download_file(self._running, source_path, Path(target_path))

    async def download_dir(self, source_dir: str, target_dir: Path | str) -> None:
        with self._reporting():
            await self._restore_mounts()
            async with self._mirroring(source_dir, Path(target_dir)):
                await _copies.download_directory(self._running, source_dir, Path(target_dir))

    async def download_dir_filtered(
        self, *, source_dir: str, target_dir: Path | str, **filters: Any
    ) -> None:
        async with self._mirroring(source_dir, Path(target_dir)):
            await super().download_dir_filtered(
                source_dir=source_dir, target_dir=target_dir, **filters
            )

    def _mirroring(self, source: str, copy: Path) -> contextlib.AbstractAsyncContextManager[None]:
        if source not in self._mount_targets():
            return contextlib.nullcontext()
        return self._mirrors.setdefault((source, copy), _copies.Mirror(copy)).downloading()

    async def download_dir_with_exclusions(
        self, *, source_dir: str, target_dir: Path | str, exclude: list[str]
    ) -> None:
        room = _copies.Room.with_best_staging(self._running, Path(target_dir))
        with self._reporting(), room.new_archive() as archive:
            session = self._running
            done = await _copies.download_excluding(session, source_dir, archive, exclude, room)
            said = done.stderr.decode(errors="replace")
            if not tar_pack_succeeded(done.returncode, stderr=said, logger=self.logger):
                raise RuntimeError(f"cannot pack {source_dir}: {said}")
            await asyncio.to_thread(room.require_to_unpack, archive)
            await asyncio.to_thread(_extract, archive, target_dir)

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
        """Harbor names the agent's user and the verifier's only as their turns come.

        An agent can remove the verifier's, so that one is checked only in a control run.
        """
        results = (
            [self._trial.result, *(self._trial.result.step_results or ())] if self._trial else []
        )
        is_verifying = any(it.verifier and not it.verifier.finished_at for it in results)
        if (user := self.default_user) not in self._checked_users and not is_verifying:
            await self._running.require("bash", "-c", ":", user=user, cwd="/")
            self._checked_users.add(user)


def _calling_trial() -> Trial | None:
    """Harbor gives an environment no way to its trial, except that the trial calls it."""
    callers = (frame.f_locals.get("self") for frame, _ in traceback.walk_stack(None))
    return next((it for it in callers if isinstance(it, Trial)), None)


def _extract(archive: IO[bytes], target: Path | str) -> None:
    archive.seek(0)
    with tarfile.open(fileobj=archive, mode="r:gz") as members:
        members.extractall(target, filter=transfer_tar_filter)


# An agent and its separate verifiers have environments of their own, and share one of these.
_DISTURBANCES = weakref.WeakValueDictionary[UUID, Disturbance]()
