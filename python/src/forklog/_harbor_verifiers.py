"""Gives 0 to a trial whose agent has kept the verifier from giving any reward.

Harbor leaves such a trial with no score, which training prefers to a 0. An agent has endless ways
to get there: it can block the reward's path, remove the shell, fill the quota, or leave a program
that never ends. So they are not listed. A control run tells the agent's doing from a broken task:
the same verifier runs in an environment that no agent has touched.
"""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, nullcontext
from typing import Any

from harbor.environments.base import BaseEnvironment
from harbor.models.trial.error_policy import policy_for
from harbor.models.trial.paths import TrialPaths
from harbor.models.verifier.result import VerifierResult
from harbor.trial.trial import Trial
from harbor.verifier.verifier import RewardFileEmptyError

from ._disturbance import Disturbance

Verify = Callable[..., Awaitable[VerifierResult]]
Untouched = Callable[[], AbstractAsyncContextManager[BaseEnvironment]]


def guard(trial: Trial, disturbance: Disturbance, untouched: Untouched) -> None:
    """Harbor has no hook that can give a reward, so this wraps two methods of the one trial."""
    shared, separate = trial._run_shared_verifier, trial._run_separate_verifier
    vars(trial).update(
        _run_shared_verifier=_Guarded(trial, disturbance, shared, untouched),
        # A separate verifier starts a new environment by itself.
        _run_separate_verifier=_Guarded(
            trial, disturbance, separate, lambda: nullcontext(trial.agent_environment)
        ),
    )


class _Guarded:
    def __init__(
        self, trial: Trial, disturbance: Disturbance, verify: Verify, untouched: Untouched
    ) -> None:
        self._trial, self._disturbance = trial, disturbance
        self._verify, self._untouched = verify, untouched

    async def __call__(self, **options: Any) -> VerifierResult:
        first = await self._attempt(options)
        if not isinstance(first, Exception):
            return first
        control = await self._control(options)
        if isinstance(control, Exception):
            raise first
        # The first failure may have been a passing one, such as of a download.
        second = await self._attempt(options)
        if not isinstance(second, Exception):
            return second
        why = f"The reward is 0, since the verifier fails only after the agent's work: {second!r}"
        self._trial.logger.warning(why)
        rewards = control.rewards or {}
        return VerifierResult(rewards={name: min(it, 0) for name, it in rewards.items()})

    async def _attempt(self, options: dict[str, Any]) -> VerifierResult | Exception:
        """Raises only what the agent cannot have caused."""
        try:
            result = await self._verify(**options)
        except Exception as failure:
            is_model_away = policy_for(type(failure).__name__) == policy_for("ApiError")
            if is_model_away or self._disturbance.failure is not None:
                raise
            return failure
        return result if result.rewards else RewardFileEmptyError("the verifier named no reward")

    async def _control(self, options: dict[str, Any]) -> VerifierResult | Exception:
        trial = self._trial
        own = trial.agent_environment, trial.paths
        paths = TrialPaths(trial_dir=trial.paths.trial_dir / "control")
        paths.mkdir()  # type: ignore[no-untyped-call]
        if "artifacts_dir" in options:
            options = options | {"artifacts_dir": paths.artifacts_dir}
        async with self._untouched() as environment:
            trial.agent_environment, trial.paths = environment, paths
            try:
                return await self._attempt(options)
            finally:
                trial.agent_environment, trial.paths = own
