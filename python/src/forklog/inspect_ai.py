"""An Inspect sandbox provider: `Task(..., sandbox=("forklog", BASE_OR_COMPOSE_FILE))`.

Each sample is a session of its image. Files move through commands, and not through `put` and `get`,
because Inspect wants them read and written with one user's permissions.
"""

import contextlib
import errno
import functools
import inspect
import json
import math
import os
import re
import shlex
import time
import traceback
from collections.abc import AsyncIterator, Iterator, Sequence
from pathlib import Path, PurePosixPath
from signal import SIGALRM, SIGKILL
from typing import Any, Literal, Self, Unpack, overload

import yaml
from inspect_ai._eval.task import run as task_run
from inspect_ai._eval.task.run import _task_run_sample_attempt
from inspect_ai._eval.task.sandbox import sandboxenv_context
from inspect_ai._util.working import SampleWait
from inspect_ai.event import Event, SampleLimitEvent, ScoreEvent, SpanEndEvent
from inspect_ai.log import transcript
from inspect_ai.log._samples import sample_active
from inspect_ai.scorer import SampleScore, Score
from inspect_ai.solver._task_state import sample_state
from inspect_ai.util import (
    ComposeConfig,
    ExecResult,
    OutputLimitExceededError,
    SandboxEnvironment,
    SandboxEnvironmentConfigType,
    SandboxEnvironmentLimits,
    SandboxTimeoutError,
    SandboxUserUnsupportedError,
    Store,
    is_compose_yaml,
    is_dockerfile,
    sandbox,
    sandboxenv,
    store,
)
from inspect_ai.util._limit import time_limit_tree
from inspect_ai.util._sandbox.docker.config import COMPOSE_DOCKERFILE_YAML, COMPOSE_GENERIC_YAML

from . import _compose
from ._chores import do_chore
from ._disposable import Container, DisposableSession
from ._disturbance import Disturbance
from ._exec import ExecOptions
from ._output import CompletedCommand
from .errors import ForklogError, Invalid, TimedOut
from .models import MergedMany, Move
from .search import Branch, Checkpoint, MergeOptions
from .workspace import AsyncWorkspace

# An image's PATH may name a directory in which the agent can put programs for root to run.
SYSTEM_ENV = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "LC_ALL": "C"}
# A request has at most 1 MiB, and the kernel takes twice that in arguments.
COMMAND_JSON_BYTES_MAX = 512 << 10
# Reading a FIFO that the agent left would otherwise never end.
FILE_TIME_LIMIT = 600
CANNOT_RUN = 126
# All that a command prints if its own program may not be run. A shell has other words for a script.
NOT_ALLOWED = re.compile(rb"error: cannot run .*: Permission denied \(os error 13\)\n")
# Docker's provider needs this program, and this one can do without. SIGALRM makes its time run out,
# and GNU's then kills only its child. Any other might leave that running, and is not used.
ENDLESS_TIMEOUT = "/usr/bin/timeout", "--foreground", "--signal=KILL", "999999999"
NO_TIMEOUT = re.compile(rb"error: cannot run /usr/bin/timeout: .*\n")
NO_PROGRAM = re.compile(rb"error: cannot run .*: Exec format error \(os error 8\)\n")
# Inspect looks for these beside a task.
CONFIG_FILES = [
    "compose.yaml",
    "compose.yml",
    "docker-compose.yaml",
    "docker-compose.yml",
    "Dockerfile",
]
BASH_SESSION_KEY = re.compile(r"BashSessionStore:(.*:)?session_id")
FILE_ERRORS = {
    errno.ENOENT: ("no such file", "not a directory", "directory nonexistent", "nonexistent dir"),
    errno.EACCES: ("permission denied",),
    errno.EISDIR: ("is a directory",),
}


@sandboxenv(name="forklog")
class ForklogSandbox(SandboxEnvironment):
    def __init__(self, branch: Branch, container: Container) -> None:
        super().__init__()
        self._branch, self._container = branch, container
        self._has_timeout: bool | None = None
        # A subtask has a store of its own, which can be seen only from inside it.
        self._stores = dict[int, Store]()

    @property
    def workspace(self) -> AsyncWorkspace:
        return self._session.workspace

    @property
    def _session(self) -> DisposableSession:
        return self._branch.session

    async def checkpoint(self) -> Checkpoint:
        """Saves the files, for `restore` here or in any fork of this sample."""
        return await self._branch.checkpoint()

    async def fork(
        self, count: int, *, entrypoint: bool | None = None, drop_processes: bool = False
    ) -> list[Self]:
        """Sandboxes with these files and no processes, which end with the sample or at `stop`.

        If the task has an entrypoint, `entrypoint` must say whether it runs again in each. If the
        agent has live processes it raises `Invalid`, unless given `drop_processes`.
        """
        branches = await self._branch.fork(count, entrypoint, drop_processes=drop_processes)
        return [type(self)(branch, self._container) for branch in branches]

    async def restore(
        self,
        checkpoint: Checkpoint,
        *,
        entrypoint: bool | None = None,
        drop_processes: bool = False,
    ) -> None:
        """Ends every process and takes the checkpoint's files, which a scorer then sees.

        If the agent has live processes, or had any then, it needs `drop_processes`.
        """
        await self._branch.restore(checkpoint, entrypoint, drop_processes=drop_processes)
        self._forget_processes()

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
        winners = [it if isinstance(it, Checkpoint) else it._branch for it in forks]
        before = self._session
        merged = await self._branch.merge(
            winners, entrypoint, drop_processes=drop_processes, **policy
        )
        if self._session is not before:
            self._forget_processes()
        return merged

    def _forget_processes(self) -> None:
        # The checkpoint may be older than Inspect's tools.
        self._tools_injected = False
        if self._branch.is_first:
            sandbox()._tools_injected = False
            # The shells of `bash_session` have ended, and it starts one only if it knows of none.
            for known in store(), *self._stores.values():
                for key in filter(BASH_SESSION_KEY.fullmatch, list(known.keys())):
                    known.set(key, "")

    def no_events(self) -> contextlib.AbstractContextManager[None]:
        """`exec_remote` expects this of any sandbox. Only Inspect's own wrapper records events."""
        return contextlib.nullcontext()

    async def stop(self) -> None:
        """Frees a fork's place on its host. Its checkpoints last until the sample ends."""
        if self._branch.is_first:
            raise Invalid("only a fork can be stopped")
        await self._branch.end()

    @classmethod
    def config_files(cls) -> list[str]:
        return CONFIG_FILES

    @classmethod
    async def sample_init(
        cls, task_name: str, config: SandboxEnvironmentConfigType | None, metadata: dict[str, str]
    ) -> dict[str, SandboxEnvironment]:
        """A sandbox that can run nothing fails here, and so is not taken for a failing model."""
        name, container = _container(config, metadata)
        labels = {"framework": "inspect", "task": task_name}
        events = transcript()

        def note(move: Move) -> None:
            events.info({"move": move.model_dump(mode="json")}, source="forklog")

        session = await DisposableSession.start(container, labels, on_move=note)
        session.disturbance.stop_frameworks_clock = _stopping_limits
        if (sample := sample_active()) is not None:
            # This ends the sample with the error, even if its solver catches that.
            session.disturbance.on_failure = sample.sentinel_failed
            transcript()._subscribe(functools.partial(_check_score, session.disturbance))
        return {name: cls(Branch(session), container)}

    @classmethod
    async def sample_cleanup(
        cls,
        task_name: str,
        config: SandboxEnvironmentConfigType | None,
        environments: dict[str, SandboxEnvironment],
        interrupted: bool,
    ) -> None:
        for environment in environments.values():
            branch = environment.as_type(cls)._branch
            session = branch.session
            try:
                if not interrupted and sample_active() is not None:
                    await _settle_scores(session)
                    session.disturbance.check()
            finally:
                await branch.end()

    async def exec(
        self,
        cmd: list[str],
        input: str | bytes | None = None,  # noqa: A002 (Inspect names it)
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        user: str | None = None,
        timeout: int | None = None,
        timeout_retry: bool = True,
        concurrency: bool = True,
    ) -> ExecResult[str]:
        """A failure of forklog's passes through and fails the sample, which must not be scored."""
        async with self._branch.turn():
            return await self._run(cmd, input, cwd, env, user, timeout)

    async def _run(
        self,
        cmd: list[str],
        stdin: str | bytes | None,
        cwd: str | None,
        env: dict[str, str] | None,
        user: str | None,
        timeout: int | None,
    ) -> ExecResult[str]:
        if len(json.dumps(cmd)) > COMMAND_JSON_BYTES_MAX:
            cmd = await self._as_script(cmd, user)
        limit = SandboxEnvironmentLimits.MAX_EXEC_OUTPUT_SIZE
        options = ExecOptions(
            stdin=_as_bytes(stdin or b""),
            cwd=cwd,
            env=env,
            user=user,
            time_limit=timeout or None,
            # Docker's provider runs the command under `timeout`, which ends a process group.
            spares_daemons=bool(timeout),
            # Half of it is for the start of a stream, and half for the end.
            output_limit=2 * limit,
        )
        try:
            run = self._exec if timeout is None else self._exec_under_timeout
            done = await run(*cmd, **options)
        except Invalid as refusal:
            # The sandbox ran a command at its start, so the fault is in these arguments.
            return ExecResult(False, CANNOT_RUN, "", str(refusal))
        except TimedOut as cause:
            so_far = (cause.stdout + cause.stderr).decode(errors="replace") or None
            message = f"Command timed out after {timeout} seconds"
            raise SandboxTimeoutError(message, so_far, reason="command") from cause
        # Docker's provider keeps the end too. To raise instead would let an agent fail its scorer.
        stdout, stderr = (_last_text(it, limit) for it in (done.stdout, done.stderr))
        if _was_refused(done, NOT_ALLOWED):
            raise PermissionError(errno.EACCES, stderr.strip(), cmd[0])
        return ExecResult(done.returncode == 0, done.returncode, stdout, stderr)

    async def write_file(
        self, file: str, contents: str | bytes, *, user: str | None = None
    ) -> None:
        script = 'mkdir -p -- "$(dirname -- "$1")" && cat > "$1"'
        data = _as_bytes(contents)
        async with self._branch.turn():
            done = await self._shell(script, self._absolute(file), stdin=data, user=user)
        _check(done, file)

    @overload
    async def read_file(
        self, file: str, text: Literal[True] = True, *, user: str | None = None
    ) -> str: ...

    @overload
    async def read_file(
        self, file: str, text: Literal[False], *, user: str | None = None
    ) -> bytes: ...

    async def read_file(
        self, file: str, text: bool = True, *, user: str | None = None
    ) -> str | bytes:
        limit = SandboxEnvironmentLimits.MAX_READ_FILE_SIZE
        # Messages share the limit on output, so a small one must not cut them.
        kept = max(limit + 1, 1 << 16)
        # The `head` of busybox does not say why it cannot read a directory.
        script = f'[ -d "$1" ] && echo Is a directory >&2 && exit 1; head -c {limit + 1} < "$1"'
        async with self._branch.turn():
            done = await self._shell(script, self._absolute(file), user=user, output_limit=kept)
        _check(done, file)
        if len(done.stdout) > limit:
            raise OutputLimitExceededError(SandboxEnvironmentLimits.MAX_READ_FILE_SIZE_STR, None)
        return done.stdout.decode() if text else done.stdout

    def _absolute(self, file: str) -> str:
        """The working directory may be gone or closed to the user, so commands run in `/`."""
        workdir = self._container.workdir or self._session.image.working_dir
        return str(PurePosixPath("/", workdir, file))

    async def _as_script(self, cmd: list[str], user: str | None) -> list[str]:
        script = f'/bin/rm -f -- "$0"; exec {shlex.join(cmd)}'.encode()
        save = 'file=$(mktemp) && cat > "$file" && printf %s "$file"'
        saved = await self._shell(save, stdin=script, user=user)
        _check(saved, "a temporary file")
        return ["/bin/sh", os.fsdecode(saved.stdout)]

    async def _shell(
        self, script: str, *arguments: str, **options: Unpack[ExecOptions]
    ) -> CompletedCommand:
        if any("\0" in it for it in arguments):
            # Inspect tells the model of an error with these words, and fails the sample for others.
            raise ValueError("embedded null byte")
        options |= {"env": SYSTEM_ENV, "time_limit": FILE_TIME_LIMIT, "cwd": "/"}
        try:
            return await self._exec("/bin/sh", "-c", script, "sh", *arguments, **options)
        except Invalid as refusal:
            if options.get("user") is None:
                raise
            raise SandboxUserUnsupportedError(str(refusal)) from refusal

    async def _exec_under_timeout(
        self, *words: str, **options: Unpack[ExecOptions]
    ) -> CompletedCommand:
        """As a child of `timeout`, it leads no session. Only the host's limit ever runs out."""
        if self._has_timeout is None:
            version = await do_chore(self._session, *ENDLESS_TIMEOUT[:-1], "--version")
            self._has_timeout = b"(GNU coreutils)" in (version or b"")
        if self._has_timeout:
            done = await self._exec(*ENDLESS_TIMEOUT, *words, ending_signal=SIGALRM, **options)
            # The command may run `timeout` too, which then names another program.
            name = re.escape(words[0])
            refusal = f"(/usr/bin/)?timeout: .* [\u2018']{name}[\u2019']: Permission denied\n"
            if _was_refused(done, re.compile(refusal.encode())):
                raise PermissionError(errno.EACCES, os.fsdecode(done.stderr).strip(), words[0])
            if not (done.returncode >= CANNOT_RUN and NO_TIMEOUT.fullmatch(done.stderr)):
                return done
            self._has_timeout = False
        done = await self._exec(*words, **options)
        # That program also gives a script with no `#!` to the shell. Nothing has run so far.
        if _was_refused(done, NO_PROGRAM):
            return await self._exec("/bin/sh", "-c", 'exec "$@"', "sh", *words, **options)
        return done

    async def _exec(
        self, *words: str, ending_signal: int = SIGKILL, **options: Unpack[ExecOptions]
    ) -> CompletedCommand:
        """The service's variables, user and directory hold for every command, as under Docker."""
        own, cwd = self._container, options.get("cwd")
        options["env"] = {**own.env, **(options.get("env") or {})}
        options["user"] = options.get("user") or own.user
        options["cwd"] = PurePosixPath(own.workdir, cwd or "") if own.workdir else cwd
        self._stores[id(store())] = store()
        return await self._session.exec(*words, ending_signal=ending_signal, **options)


@contextlib.asynccontextmanager
async def _sandbox_context(*arguments: Any, **options: Any) -> AsyncIterator[None]:
    """Under `--no-sandbox-cleanup`, Inspect has no hook at which a sandbox could ask its host."""
    given = inspect.signature(sandboxenv_context).bind(*arguments, **options).arguments
    async with sandboxenv_context(*arguments, **options):
        yield
        if not given["cleanup"] and (sample := sample_active()) is not None:
            for environment in sample.sandbox_environments.values():
                if isinstance(own := getattr(environment, "_sandbox", None), ForklogSandbox):
                    await _settle_scores(own._session)


task_run.sandboxenv_context = _sandbox_context  # type: ignore[attr-defined]


@contextlib.contextmanager
def _stopping_limits() -> Iterator[None]:
    """Inspect can leave a wait out of a working limit, but has no such call for a time limit."""
    limits, limit, began = [], time_limit_tree.get(), time.monotonic()
    while limit is not None:
        limit._cancel_scope.deadline = math.inf
        limits.append(limit)
        limit = limit.parent
    wait = SampleWait()
    try:
        yield
    finally:
        wait.close()
        seconds = time.monotonic() - began
        for limit in limits:
            if limit._start_time is not None and limit._end_time is None:
                limit._start_time += seconds
                limit._refresh_deadline()


async def _settle_scores(session: DisposableSession) -> None:
    # A failure that comes only now has spoiled no score.
    with contextlib.suppress(ForklogError):
        await session.catch_up_with_main()
    _withdraw_scores_if_disturbed(session.disturbance)


def _check_score(disturbance: Disturbance, event: Event) -> None:
    """A sample may be cancelled between its score and the end of its sandbox."""
    if isinstance(event, SpanEndEvent) and (state := sample_state()) and state.scores:
        _withdraw_scores_if_disturbed(disturbance)


def _withdraw_scores_if_disturbed(disturbance: Disturbance) -> None:
    """Inspect scores after a time limit, and keeps a score even if the sample then has an error."""
    limits = (it.type for it in transcript().events if isinstance(it, SampleLimitEvent))
    if {"time", "working"}.intersection(limits):
        disturbance.time_ran_out()
    if disturbance.failure is not None and (state := sample_state()) is not None:
        if scores := state.scores:
            scores.update({name: _withdrawn(it) for name, it in scores.items()})
        events = (it for it in transcript().events if isinstance(it, ScoreEvent))
        holders: list[SampleScore | ScoreEvent] = [*_scores_for_metrics(), *events]
        for holder in holders:
            holder.score = _withdrawn(holder.score)


def _withdrawn(score: Score) -> Score:
    """NaN is Inspect's mark for no score. A scorer may give other samples the same object."""
    return score.model_copy(update={"value": math.nan})


def _scores_for_metrics() -> list[SampleScore]:
    """Inspect keeps these only in a variable of the function that runs the sample."""
    frames = (frame for frame, _ in traceback.walk_stack(None))
    runners = (it for it in frames if it.f_code is _task_run_sample_attempt.__code__)
    return [score for it in runners for score in it.f_locals["results"].values()]


def _container(
    config: SandboxEnvironmentConfigType | None, metadata: dict[str, str]
) -> tuple[str, Container]:
    if config is None:
        # This is the file that Inspect gives Docker for a task that has none.
        config = ComposeConfig.model_validate(yaml.safe_load(COMPOSE_GENERIC_YAML))
    if isinstance(config, ComposeConfig):
        return _compose.of_object(config)
    if not isinstance(config, str):
        raise ValueError('name a base or a Compose file: sandbox=("forklog", "NAME")')
    if is_dockerfile(config):
        # As for Docker, Inspect's own Compose file goes with it.
        document, file = yaml.safe_load(COMPOSE_DOCKERFILE_YAML), Path(config)
        document["services"]["default"]["build"]["dockerfile"] = file.name.replace("$", "$$")
        return _compose.of_document(document, file.parent, os.environ)
    if is_compose_yaml(config) or config.endswith((".yaml", ".yml")):
        return _compose.of_file(Path(config), metadata)
    return "default", Container(_as_written(config))


def _as_written(base: str) -> str:
    """Inspect takes a name for a path, and makes it absolute, if the task's directory has it."""
    path = Path(base)
    if not path.is_absolute():
        return base
    places = (it for it in path.parents if it == Path.cwd() or any(it.glob("*.py")))
    return str(path.relative_to(next(places, path.parent)))


def _was_refused(done: CompletedCommand, why: re.Pattern[bytes]) -> bool:
    return done.returncode == CANNOT_RUN and not done.stdout and bool(why.fullmatch(done.stderr))


def _last_text(output: bytes, limit: int) -> str:
    """Inspect measures the text, in which a byte that is not UTF-8 becomes three."""
    return output[-limit:].decode(errors="replace").encode()[-limit:].decode(errors="ignore")


def _as_bytes(data: str | bytes) -> bytes:
    return data.encode() if isinstance(data, str) else data


def _check(done: CompletedCommand, file: str) -> None:
    """Raises the `OSError` that a failed command's message stands for."""
    if done.returncode != 0:
        said = done.stderr.decode(errors="replace").strip()
        reason = said.rpartition(": ")[2].lower()
        code = next((code for code, texts in FILE_ERRORS.items() if reason.startswith(texts)), None)
        raise OSError(code, os.strerror(code), file) if code else OSError(f"{file}: {said}")
