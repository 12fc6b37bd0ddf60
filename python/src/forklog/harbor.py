"""A Harbor environment: `harbor run --env forklog.harbor:ForklogEnvironment`.

Each trial is a session of its task's `docker_image`, or of a base built from its Dockerfile.
"""

import asyncio
import contextlib
import copy
import dataclasses
import math
import tarfile
from collections.abc import AsyncIterator, Generator, Iterator, Sequence
from pathlib import Path, PurePath, PurePosixPath
from typing import IO, Any, Self, Unpack

from harbor.environments.base import BaseEnvironment, ExecResult, transfer_tar_filter
from harbor.environments.capabilities import (
    EnvironmentCapabilities,
    EnvironmentResourceCapabilities,
)
from harbor.environments.definition import DOCKERFILE_NAME
from harbor.environments.options import EnvironmentOptions
from harbor.environments.tar_transfer import tar_pack_succeeded
from harbor.models.task.config import HealthcheckConfig, NetworkPolicy
from harbor.models.trial.config import ResourceMode
from harbor.trial.hooks import TrialEvent
from pydantic import Field

from . import _chores, _copies, _harbor_tasks
from ._disposable import TTL, CannotStart, Container, DisposableSession, Probe
from ._disturbance import Disturbance
from ._exec import ExecOptions
from ._harbor_trials import RuntimeRequestError, SandboxBuildFailedError, TrialHooks, raise_if_void
from .client import LimitOptions
from .errors import ForklogError, Invalid, TimedOut
from .models import Healthcheck, MergedMany, Move
from .search import Branch, Checkpoint, MergeOptions
from .workspace import AsyncWorkspace, Fsync

__all__ = ["ForklogEnvironment", "ForklogOptions", "RuntimeRequestError", "SandboxBuildFailedError"]

CANNOT_RUN = 126
MOVES_FILE = "forklog-moves.jsonl"
RESTORE_TIME_LIMIT = 30
# It runs the program that an upload needs, and changes nothing.
UPLOAD_TRIAL = "mkdir -p -- /"
# It makes each of its arguments a directory again, in order, and leaves directories as they are.
# A link to a directory counts as one, unless it leads to where no file is saved.
RESTORE_DIRECTORIES = """for it; do
    [ -L "$it" ] && case $(cd -P "$it" && pwd -P)/ in /dev/*|/proc/*|/sys/*) rm -f -- "$it"; esac
    [ -d "$it" ] || { [ ! -e "$it" ] && [ ! -L "$it" ] || rm -f -- "$it"; mkdir -m 777 -- "$it"; }
done"""
# Of each stream, where Docker's provider has no limit but its machine's memory. Past it a line says
# how much is left out. To fail the trial instead would let an agent void its own 0.
OUTPUT_BYTES_MAX = 256 << 20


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
        default=None,
        description="Leaves the session open, with this kind of fsync. By default it is sealed.",
    )
    carry_on: bool | None = Field(
        default=None,
        description="Repeat a command that a lost host cut short, and let services restart.",
    )
    offline: bool = Field(
        default=False, description="Give no network even to tasks that ask for one."
    )


class ForklogEnvironment(BaseEnvironment):
    options_model = ForklogOptions
    options: ForklogOptions
    _started: Branch | None = None
    _is_running = False
    _are_mounts_checked = True
    _mirrors: dict[tuple[str, Path], _copies.Mirror]

    def __init__(self, *arguments: Any, **options: Any) -> None:
        """An exception here would end Harbor's whole job, so a refusal waits for `start`."""
        self._is_constructed = False
        self._refusal: Exception | None = None
        self._hooks = TrialHooks.of_caller()
        self._disturbance = self._hooks.disturbance if self._hooks else Disturbance()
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

    async def fork(
        self, count: int, *, entrypoint: bool | None = None, drop_processes: bool = False
    ) -> list[Self]:
        """Environments with these files and no processes, which end with the trial or at `stop`.

        If the task has an entrypoint, `entrypoint` must say whether it runs again in each. If the
        agent has live processes it raises `Invalid`, unless given `drop_processes`.
        """
        with self._reporting():
            branches = await self._branch.fork(count, entrypoint, drop_processes=drop_processes)
        forks = [copy.copy(self) for _ in branches]
        for fork, branch in zip(forks, branches, strict=True):
            fork._started, fork._mirrors = branch, {}
        return forks

    async def restore(
        self,
        checkpoint: Checkpoint,
        *,
        entrypoint: bool | None = None,
        drop_processes: bool = False,
    ) -> None:
        """Ends every process and takes the checkpoint's files, which a verifier then scores.

        If the agent has live processes, or had any then, it needs `drop_processes`.
        """
        with self._reporting():
            await self._branch.restore(checkpoint, entrypoint, drop_processes=drop_processes)

    async def merge(
        self,
        forks: Sequence[Self | Checkpoint],
        *,
        entrypoint: bool | None = None,
        drop_processes: bool = False,
        **policy: Unpack[MergeOptions],
    ) -> MergedMany:
        """Merges forks or checkpoints in order, and goes on in the result with no processes.

        One that conflicts is left out whole, as the answer says. If all do, nothing changes.
        `entrypoint` and `drop_processes` are as for `restore`, and `MergeOptions` has the rest.
        """
        winners = [it if isinstance(it, Checkpoint) else it._started for it in forks]
        with self._reporting():
            return await self._branch.merge(
                [it for it in winners if it], entrypoint, drop_processes=drop_processes, **policy
            )

    def _note_move(self, move: Move) -> None:
        self.logger.info(f"forklog has moved a session of this trial: {move}")
        with (self.trial_paths.trial_dir / MOVES_FILE).open("a") as file:
            print(move.model_dump_json(), file=file)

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
            volumes=self._mount_targets(writable_only=True),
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
        hooks = self._hooks
        if hooks is None:
            self._disturbance = Disturbance()
        is_verifiers = hooks is not None and hooks.trial.agent_environment is not self
        if hooks is not None and not is_verifiers:
            hooks.trial.add_hook(TrialEvent.AGENT_START, self._check_first_user)
        with self._reporting(), self._disturbance.watching(is_start=True):
            if self._refusal is not None:
                raise SandboxBuildFailedError(str(self._refusal)) from self._refusal
            self._wanted, self._mirrors = self._container(force_build=force_build), {}
            try:
                await self._start(is_verifier=is_verifiers)
            except asyncio.CancelledError:
                # Harbor drops a verifier's timeout if the agent has had an exception of its own.
                if is_verifiers:
                    late = CannotStart("a verifier's container did not start in time")
                    self._disturbance.record(late)
                raise

    async def _start(self, *, is_verifier: bool) -> None:
        labels = {"framework": "harbor", "task": self.environment_name, "trial": self.session_id}
        ttl, fsync = self.options.ttl, self.options.fsync
        session = await DisposableSession.start(
            self._wanted,
            labels,
            ttl,
            self._disturbance,
            fsync,
            is_verifier=is_verifier,
            carry_on=self.options.carry_on,
            on_move=self._note_move,
        )
        self._started = Branch(session)
        self._is_running = True
        await self._check_storage()
        await self._running.require("/bin/sh", "-c", UPLOAD_TRIAL, user=0, cwd="/")
        if workdir := self.task_env_config.workdir:
            await self._running.require("mkdir", "-p", "--", workdir, user=0, cwd="/")
        await self._running.require("bash", "-c", ":", user=self.default_user, cwd="/")
        await self._upload_environment_dir_after_start()
        made = await self.ensure_dirs(self._mount_targets(writable_only=True))
        if made is not None and made.return_code != 0:
            raise CannotStart(f"cannot make the directories for logs: {made.stderr}")

    async def run_healthcheck(self, healthcheck: HealthcheckConfig | None = None) -> None:
        """Harbor runs the task's once, but the services start again in each new lease."""
        await super().run_healthcheck(healthcheck)
        if healthcheck is None and (own := self.task_env_config.healthcheck) is not None:
            check = Healthcheck(
                test=["CMD", "bash", "-c", own.command],
                interval=own.interval_sec,
                timeout=own.timeout_sec or Healthcheck(test=[]).timeout,
                start_period=own.start_period_sec + own.start_interval_sec,
                retries=own.retries,
            )
            self._running.probes.append(Probe(check, self._surroundings()))
            with self._reporting():
                await self._running.note_places_at_start()

    def _surroundings(
        self,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        user: str | int | None = None,
    ) -> ExecOptions:
        user = self._resolve_user(user)
        return ExecOptions(
            cwd=cwd or self.task_env_config.workdir or self._wanted.workdir,
            env={**self._wanted.env, **(self._merge_env(env) or {})},
            user=self._wanted.user if user is None else user,
            # Compose gives a command a pipe even if there is no input.
            stdin=b"",
        )

    async def stop(self, delete: bool) -> None:
        was_running, self._is_running = self._is_running, False
        with self._reporting():
            if was_running and self._started is not None:
                if (seconds := self._started.session.save_seconds) > 0:
                    self.logger.debug(f"Its commands waited {seconds:.1f} s for saves, as in fsync")
                try:
                    # A failure that comes only now has spoiled no score.
                    with contextlib.suppress(ForklogError):
                        await self._started.session.catch_up_with_main()
                finally:
                    await self._started.end(keep=not delete)

    async def _confirm_reward(self) -> None:
        """Raises if the entrypoint has ended, whoever's doing that was."""
        with self._reporting(), self._running.watching():
            await self._running.catch_up_with_main()

    @contextlib.contextmanager
    def with_default_user(self, user: str | int | None) -> Generator[None]:
        """Harbor runs each phase of a trial in this, so here its time limit shows."""
        with self._reporting(), super().with_default_user(user):
            try:
                yield
            except TimeoutError:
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
            raise_if_void(self._disturbance)
            raise
        raise_if_void(self._disturbance)

    @contextlib.asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        with self._reporting():
            async with self._branch.turn():
                yield

    async def empty_dirs(
        self, dirs: Sequence[str | PurePath], *, chmod: bool = True
    ) -> ExecResult | None:
        """Harbor sets no limit on this between phases, so an agent could keep it from ending."""
        if not dirs:
            return None
        command, user = self._empty_dirs_command(dirs, chmod=chmod), self._reset_dirs_user()
        return await self.exec(command, user=user, timeout_sec=math.ceil(_chores.TIME_LIMIT))

    async def exec(
        self,
        command: str,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        options = self._surroundings(cwd, env, user)
        options["output_limit"] = OUTPUT_BYTES_MAX
        try:
            async with self._turn():
                await self._restore_mounts()
                done = await self._running.exec(
                    "bash", "-c", command, patience=timeout_sec or None, **options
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
        async with self._turn():
            await _copies.upload(self._running, Path(source_path), target_path)

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        async with self._turn():
            await self._restore_mounts()
            if mirror := self._mirrors.get((target_dir, Path(source_dir))):
                await mirror.upload(self._running, target_dir)
            else:
                await _copies.upload(self._running, Path(source_dir), target_dir)

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        async with self._turn():
            await self._restore_mounts()
            await _copies.download_file(self._running, source_path, Path(target_path))

    async def download_dir(self, source_dir: str, target_dir: Path | str) -> None:
        async with self._turn():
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

    @contextlib.asynccontextmanager
    async def _mirroring(self, source: str, copy: Path) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            if source in self._mount_targets():
                # Under Docker the reward needs no download, so that is not the verifier's time.
                if self._hooks is not None and self._hooks.is_verifying:
                    stack.enter_context(self._disturbance.clock.stopped())
                mirror = self._mirrors.setdefault((source, copy), _copies.Mirror(copy))
                await stack.enter_async_context(mirror.downloading())
            yield

    async def download_dir_with_exclusions(
        self, *, source_dir: str, target_dir: Path | str, exclude: list[str]
    ) -> None:
        async with self._turn():
            session = self._running
            room = _copies.Room.with_best_staging(session, Path(target_dir))
            with room.new_archive() as archive:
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

    async def _check_first_user(self, _: object) -> None:
        """An agent can remove the users of later phases, so only its first is the task's fault."""
        assert self._hooks is not None
        trial = self._hooks.trial
        if len(trial.result.step_results or ()) <= 1:
            task = trial.task.config
            users = (it.agent.user for it in (task.steps or ())[:1] if it.agent.user is not None)
            if (user := next(users, task.agent.user)) is not None:
                with self._reporting(), self._disturbance.watching(is_start=True):
                    await self._running.require("bash", "-c", ":", user=user, cwd="/")


def _extract(archive: IO[bytes], target: Path | str) -> None:
    archive.seek(0)
    with tarfile.open(fileobj=archive, mode="r:gz") as members:
        members.extractall(target, filter=transfer_tar_filter)
