"""What the adapter changes in a trial of Harbor's, which has no hook for any of it.

It may withhold a reward, and never makes one. The verifier runs once: a second run would see what
the first left, and a run without the solution shows nothing about a run with it.
"""

import contextlib
import functools
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any, Self

from harbor.models.trial.error_policy import ErrorPolicyOverride
from harbor.models.verifier.result import VerifierResult
from harbor.trial import errors
from harbor.trial.trial import Trial

from . import _harbor_jobs
from ._disturbance import Disturbance, EntrypointEnded
from ._recipes import BuildFailed
from .errors import afresh

Method = Callable[..., Any]
NO_REWARD = ErrorPolicyOverride(should_retry=False, should_grade=False, has_valid_reward=False)


# Harbor tells by an exception's name whether a reward is valid, and takes it to be so after any
# name that it does not know. These two are among its names for failures of the infrastructure.
class RuntimeRequestError(RuntimeError):
    """forklog has disturbed the trial. Its cause says how."""


class SandboxBuildFailedError(ValueError):
    """The task asks for an environment that forklog cannot make."""


def raise_if_void(disturbance: Disturbance) -> None:
    cause = disturbance.failure
    if isinstance(cause, EntrypointEnded | SandboxBuildFailedError):
        raise afresh(cause)
    if isinstance(cause, BuildFailed):
        raise SandboxBuildFailedError(str(cause)) from cause
    if cause is not None:
        raise RuntimeRequestError(f"{type(cause).__name__}: {cause}") from cause


class TrialHooks:
    """An agent and its separate verifiers have environments of their own, and share one of these.

    Each method that has the name of one of the trial's takes its place, and is given the original.
    """

    def __init__(self, trial: Trial) -> None:
        self.trial, self.disturbance = trial, Disturbance()
        self.is_verifying = False
        wrappers: dict[str, Method] = {
            "_validate_artifact_configuration": self._refusing,
            "_validate_network_policy_modes": self._refusing,
            "_validate_separate_verifier_env_policies": self._refusing,
            "_start_agent_environment": self._start_agent_environment,
            "_setup_agent": self._setup_agent,
            "_run_agent_phase": self._run_agent_phase,
            "_separate_verifier_env": self._separate_verifier_env,
            "_verify_with_timeout": self._verify_with_timeout,
            "_select_multi_step_reward": self._select_multi_step_reward,
            "_stop_agent_environment": self._stop_agent_environment,
        }
        for name, wrapper in wrappers.items():
            setattr(trial, name, functools.partial(wrapper, getattr(trial, name)))
        _harbor_jobs.watch(trial)

    @classmethod
    def of_caller(cls) -> Self | None:
        """Harbor gives an environment no way to its trial, except that the trial makes it."""
        callers = (frame.f_locals.get("self") for frame, _ in traceback.walk_stack(None))
        if (trial := next((it for it in callers if isinstance(it, Trial)), None)) is None:
            return None
        found: Self = vars(trial).get("_forklog") or vars(trial).setdefault("_forklog", cls(trial))
        return found

    def _refusing(self, check: Method, *arguments: Any, **options: Any) -> None:
        """Harbor would end the whole job over one task, or drop the refusal of its verifier."""
        try:
            check(*arguments, **options)
        except ValueError as refusal:
            self.disturbance.record(SandboxBuildFailedError(str(refusal)))

    def _select_multi_step_reward(
        self, select: Callable[[], VerifierResult | None]
    ) -> VerifierResult | None:
        """Harbor averages the steps that have results, so breaking a step would beat failing it."""
        steps = self.trial.result.step_results or ()
        return None if any(it.verifier_result is None for it in steps) else select()

    async def _stop_agent_environment(self, stop: Method) -> None:
        """Harbor calls this last. It keeps a first exception, and retries only if all allow it."""
        await stop()
        result, is_tasks_own = (
            self.trial.result,
            isinstance(self.disturbance.failure, EntrypointEnded),
        )
        if (first := result.exception_info) and (
            first.exception_type == "CancelledError"
            or (is_tasks_own and not first.policy.has_valid_reward)
        ):
            return
        try:
            raise_if_void(self.disturbance)
        except Exception as failure:
            result.exception_info = None
            self.trial._record_exception(failure)
            record = result.recorded_exceptions()[0]
            if is_tasks_own:
                record.policy_override = record.policy_override or NO_REWARD
                return
            for step in result.step_results or ():
                step.exception_info = step.exception_info and record

    async def _start_agent_environment(self, start: Method) -> None:
        error = errors.EnvironmentStartTimeoutError
        async with self._keeping("_environment_build_timeout_sec", error, "Environment start"):
            await start()

    async def _setup_agent(self, set_up: Method) -> None:
        error = errors.AgentSetupTimeoutError
        async with self._keeping("_agent_setup_timeout_sec", error, "Agent setup"):
            await set_up()

    @contextlib.asynccontextmanager
    async def _separate_verifier_env(
        self, environment: Method, *arguments: Any, **options: Any
    ) -> AsyncIterator[object]:
        error, what = errors.EnvironmentStartTimeoutError, "Verifier environment start"
        async with contextlib.AsyncExitStack() as stack:
            async with self._keeping("_environment_build_timeout_sec", error, what):
                started = await stack.enter_async_context(environment(*arguments, **options))
            yield started

    @contextlib.asynccontextmanager
    async def _keeping(self, limit: str, error: type[Exception], what: str) -> AsyncIterator[None]:
        """Takes the time limit in that attribute off Harbor's clock, and puts it on the trial's."""
        seconds = getattr(self.trial, limit)
        setattr(self.trial, limit, None)
        try:
            async with self.disturbance.clock.limit(seconds):
                yield
        except TimeoutError as cause:
            raise error(f"{what} timed out after {seconds} seconds") from cause
        finally:
            setattr(self.trial, limit, seconds)

    async def _run_agent_phase(
        self, phase: Method, *, timeout_sec: float | None, **options: Any
    ) -> None:
        """The phase may first wait for its turn, so only the agent's own method is timed."""
        name = next((it for it in ("load", "resume") if options.get(it)), "run")
        agent = (name != "load" and self.trial.user_agent) or self.trial.agent
        run = getattr(agent, name)

        async def timed(**given: Any) -> None:
            setattr(agent, name, run)
            async with self.disturbance.clock.limit(timeout_sec):
                await run(**given)

        setattr(agent, name, timed)
        try:
            await phase(timeout_sec=None, **options)
        except errors.AgentTimeoutError as timeout:
            timeout.args = (f"Agent execution timed out after {timeout_sec} seconds",)
            raise
        finally:
            setattr(agent, name, run)

    async def _verify_with_timeout(
        self,
        verify: Callable[[object, None], Awaitable[VerifierResult]],
        verifier: Any,
        timeout_sec: float | None,
    ) -> VerifierResult:
        self.is_verifying = True
        try:
            async with self.disturbance.clock.limit(timeout_sec):
                result = await verify(verifier, None)
        except errors.EnvironmentStartTimeoutError:
            raise
        except TimeoutError as cause:
            message = f"Verifier execution timed out after {timeout_sec} seconds"
            raise errors.VerifierTimeoutError(message) from cause
        finally:
            self.is_verifying = False
        await verifier.environment._confirm_reward()
        return result
