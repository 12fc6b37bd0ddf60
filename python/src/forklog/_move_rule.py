"""Whether a session may go on under a new lease, and from where. It does no I/O.

A session moves by itself only if nothing that its task could notice is lost.
"""

import dataclasses

from ._history import Known
from .models import LeaseInfo, LeftBehind, Point


@dataclasses.dataclass(frozen=True)
class Plan:
    cause: str
    left_behind: LeftBehind
    checkpoint: Point | None = None
    """Without one, the session keeps every write of its lease."""
    repeats: bool = False
    """Whether the commands that are under way may have begun."""


@dataclasses.dataclass(frozen=True)
class Refusal:
    reason: str | None
    """It follows the words "it cannot move:". A lease that has ended as it was meant to has
    none."""


def obstacle(left: LeftBehind | None, *, carry_on: bool) -> str | None:
    """Why the task could tell that its lease had been replaced."""
    if left is None:
        return "its last command was not run with `sync=True`, so it may have left processes"
    if left.processes:
        return f"it has live processes: {', '.join(map(repr, left.processes))}"
    if left.files:
        return f"it has written outside its workspace, to {', '.join(left.files)}"
    if left.interrupted:
        return left.interrupted
    if left.services and not carry_on:
        return (
            f"its services would start again ({', '.join(left.services)}), which needs `carry_on`"
        )
    return None


def after_loss(
    known: Known, lease: LeaseInfo, *, carry_on: bool, has_commands: bool, has_puts: bool
) -> Plan | Refusal:
    """For a lease that has ended, or whose host is silent. The last two say what is under way."""
    cause = lease.ended.cause if lease.ended else "host_lost"
    if cause not in ("drained", "host_lost") and not (cause == "failed" and carry_on):
        return Refusal(None)
    at_pause, before = lease.left_behind, known.left_behind
    if at_pause and (not has_commands or (before and before.commands == at_pause.commands)):
        # The pause has saved everything, and no command that is under way had reached the host.
        reason = obstacle(at_pause, carry_on=carry_on)
        return Refusal(reason) if reason else Plan(cause, at_pause)
    plan = from_checkpoint(known, cause, carry_on=carry_on, has_commands=has_commands)
    if isinstance(plan, Refusal) and at_pause and before is None:
        # The client knows nothing, and the host can name what was running.
        return Refusal(obstacle(at_pause, carry_on=carry_on) or plan.reason)
    if isinstance(plan, Refusal) or plan.left_behind.services:
        return plan
    # Only a call that may have been cut short can account for what was saved since the checkpoint.
    if carry_on and (has_commands or has_puts) and (at_pause is None or at_pause.processes):
        return plan
    if plan.checkpoint and lease.position != plan.checkpoint.position:
        return Refusal("another caller has written to it since its checkpoint")
    return plan


def from_checkpoint(
    known: Known, cause: str, *, carry_on: bool, has_commands: bool
) -> Plan | Refusal:
    reason = obstacle(known.left_behind, carry_on=carry_on)
    if reason or known.left_behind is None:
        return Refusal(reason)
    if known.checkpoint is None:
        return Refusal("it has writes that are in no checkpoint")
    if has_commands and not carry_on:
        return Refusal("a command was cut short, and runs again only with `carry_on`")
    return Plan(cause, known.left_behind, known.checkpoint, repeats=has_commands)
