"""What to train on, given the result of a Harbor trial."""

from harbor.models.trial.error_policy import policy_for
from harbor.models.trial.result import TrialResult

DISTURBANCES = {"RuntimeRequestError", "SandboxBuildFailedError"}
# Harbor's groups for a model's API that fails or refuses. A cancelled job is in the second.
MODEL_FAILURES = {policy_for("ApiError"), policy_for("AuthenticationError")}


def reward_to_train_on(trial: TrialResult, lowest: float = 0) -> float | None:
    """`None` means that the trial says nothing of its agent, so repeat it or drop it."""
    if trial.reward_valid:
        return trial.verifier_result.rewards["reward"]
    errors = {it.exception_type for it in trial.recorded_exceptions()}
    has_begun = any(it.agent_execution for it in [trial, *(trial.step_results or ())])
    if errors & DISTURBANCES or set(map(policy_for, errors)) & MODEL_FAILURES or not has_begun:
        return None
    return lowest
