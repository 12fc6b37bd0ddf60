"""Says so when a Harbor job ends with disturbed trials, which its mean counts as 0.

Harbor gives an environment no hook for the end of a job. So the warning comes as the program exits,
which also puts it below the table of results that it corrects.
"""

import atexit
import shlex
import sys
import traceback
from collections import defaultdict
from pathlib import Path

from harbor.trial.hooks import TrialEvent, TrialHookEvent
from harbor.trial.queue import TrialQueue
from harbor.trial.trial import Trial

DISTURBED = "RuntimeRequestError"
NAMED_MAX = 10
RULE = "=" * 79

# By each job's directory, the cause for each of its trials whose latest attempt was disturbed.
_disturbed = defaultdict[Path, dict[str, str]](dict)


def watch(trial: Trial) -> None:
    """Does nothing for a trial outside a job, since its maker reads its result."""
    callers = (frame.f_locals.get("self") for frame, _ in traceback.walk_stack(None))
    if any(isinstance(it, TrialQueue) for it in callers):
        trial.add_hook(TrialEvent.END, _note)


async def _note(event: TrialHookEvent) -> None:
    trials = _disturbed[event.config.trials_dir]
    # A repeat has the name of the attempt that it replaces.
    trials.pop(event.trial_name, None)
    for error in event.result.recorded_exceptions():
        if error.exception_type == DISTURBED:
            trials[event.trial_name] = error.exception_message.partition("\n")[0]


@atexit.register
def _warn() -> None:
    for job, trials in _disturbed.items():
        if not trials:
            continue
        named = [f"  {name}: {cause}" for name, cause in list(trials.items())[:NAMED_MAX]]
        lines = [
            RULE,
            f"WARNING: forklog disturbed {len(trials)} of this job's trials, and Harbor's mean",
            "counts each as 0. They say nothing of the agent. Do not train on them.",
            *named,
            *["  ..."] * (len(trials) > NAMED_MAX),
            "To run them again:",
            f"  harbor job resume -p {shlex.quote(str(job))} -f {DISTURBED}",
            f"To have a job do that by itself: --max-retries 3 --retry-include {DISTURBED}",
            RULE,
        ]
        print(*lines, sep="\n", file=sys.stderr)
