"""Checks when leases end, what a silent holder's session answers, and where sessions are put.

These need every fault to be in the record, so they judge only a run that injected them.
"""

from collections import Counter, defaultdict

from .client import UNAVAILABLE
from .history import History
from .holder import SURELY_LIVE_SECONDS
from .record import (
    Called,
    Discarding,
    Drained,
    Expired,
    Fault,
    Leased,
    MountFailed,
    Ran,
    Silenced,
    Spread,
    Termed,
)
from .remote import OWN_RESULT, WHOLE_ROOT
from .time_limits import KEPT
from .verdict import Verdict, Verdicts

LASTS = "a mount ends only for a cause"
HEALTHY = "a healthy host keeps a lease"
SILENT = "a silent holder is not skipped"
LAPSED = "a lapsed lease ends as fenced"
CUT_SHORT = "only an ending cuts a command"
NEVER_EARLY = "a term never ends early"
EXPIRY_SAVES = "saved by expiry"
PLACED = "placement follows its rules"

_ENDS_MOUNTS = {"host: kill", "host: wipe", "host: term", "host: drain"}
_FREEZES_HOST = {"host: freeze", "host: long freeze", "host: cut off"}
"""Nobody can tell a host that is cut off from one that is frozen."""
_FLUSHES = ("sync", "pause")
_ASKS_HOLDER = ("fork", "merge", "export", "cat", "ls", "diff", "commit")
_ASKED_SECONDS = 1.5
"""How long a silent host has to claim a lease, when it is asked directly."""


def _may_end_from(call: Called, leased: Leased, freezes: list[Fault]) -> list[float]:
    """The times from which a resume or a delete of its session may have ended a lease."""
    # A call whose outcome is unknown can take effect at any later time.
    latest = float("inf") if call.exit == UNAVAILABLE else call.at
    if "--takeover" in call.args:
        takes = call.error in (None, "fenced", "unavailable") and latest > leased.began
        return [call.began] if takes else []
    if call.error not in (None, "unavailable"):
        return []
    earliest = max(call.began, leased.began + SURELY_LIVE_SECONDS)
    spans = [(max(earliest, f.began + _ASKED_SECONDS), min(latest, f.at)) for f in freezes]
    return [start for start, end in spans if start < end]


def _may_end_lapsed(call: Called, freeze: Fault) -> bool:
    """Whether a sync or a pause may have found its lease lapsed, because the host was frozen."""
    lapsed = freeze.began + SURELY_LIVE_SECONDS
    if freeze.at < max(lapsed, call.began):
        return False
    return call.exit == UNAVAILABLE or (call.error == "fenced" and call.at > lapsed)


class _Causes:
    """Whatever in the record may have ended a lease."""

    def __init__(self, history: History) -> None:
        self._faults = history.all(Fault)
        self.claims: dict[str, list[Called]] = defaultdict(list)
        self.flushes: dict[str, list[Called]] = defaultdict(list)
        self.renewals: dict[str, list[Called]] = defaultdict(list)
        self.terms = {termed.lease: termed.seconds for termed in history.all(Termed)}
        self._forced = {it.session: it.at for it in history.all(Discarding) if it.force}
        self._relayed: dict[str, list[Called | Ran]] = defaultdict(list)
        by_exec = (OWN_RESULT, WHOLE_ROOT, KEPT)
        for ran in (ran for ran in history.all(Ran) if ran.promise in by_exec):
            self._relayed[ran.lease].append(ran)
        for call in history.all(Called):
            if call.args[0] in ("put", "get"):
                self._relayed[call.args[1]].append(call)
            elif call.args[0] == "renew":
                self.renewals[call.args[1]].append(call)
            elif call.args[0] in ("resume", "delete"):
                for session in call.args[1:]:
                    self.claims[session].append(call)
            elif call.args[0] in _FLUSHES:
                self.flushes[call.args[1]].append(call)

    def _struck(self, leased: Leased, kinds: set[str]) -> list[Fault]:
        faults = (fault for fault in self._faults if fault.kind in kinds)
        return [fault for fault in faults if leased.host in fault.nodes and fault.at > leased.began]

    def freezes(self, leased: Leased) -> list[Fault]:
        return self._struck(leased, _FREEZES_HOST)

    def healthy_until(self, leased: Leased) -> float:
        pauses = [call.began for call in self.flushes[leased.lease] if call.args[0] == "pause"]
        return min([self.first(leased), *pauses])

    def first(self, leased: Leased) -> float:
        """When the earliest cause began, other than the holder's own pause."""
        renewed = (call.began for call in self.renewals[leased.lease] if call.exit == 0)
        due = max([leased.began, *renewed]) + self.terms.get(leased.lease, float("inf"))
        return min(due, self.first_blow(leased))

    def first_blow(self, leased: Leased) -> float:
        """When the earliest cause began that need not save the mount."""
        freezes, calls = self.freezes(leased), self.claims[leased.session]
        # A key that gave this lease or an earlier one does nothing more.
        spent = {c.key for c in calls if "epoch" in c.answer and c.answer["epoch"] <= leased.epoch}
        causes = [fault.began for fault in self._struck(leased, _ENDS_MOUNTS)]
        # A takeover ends a lease by acquiring the next epoch, which only one key is given.
        heirs = {c.key for c in calls if c.answer.get("epoch") == leased.epoch + 1}
        for call in (call for call in calls if call.key not in spent):
            if not heirs or call.key in heirs or "--takeover" not in call.args:
                causes += _may_end_from(call, leased, freezes)
        for freeze in freezes:
            causes += [c.began for c in self.flushes[leased.lease] if _may_end_lapsed(c, freeze)]
            # Like a sync, a call that the servers pass on to the host ends a lease that has lapsed.
            lapsed, relayed = freeze.began + SURELY_LIVE_SECONDS, self._relayed[leased.lease]
            causes += [lapsed for it in relayed if max(lapsed, it.began) < min(it.at, freeze.at)]
        return min([*causes, self._forced.get(leased.session, float("inf"))])


def endings(history: History) -> Verdicts:
    """A mount outlasts upgrades, freezes and outages, and yields only to a takeover while live."""
    if not history.all(Fault):
        return
    causes = _Causes(history)
    failed = {failure.lease: failure.at for failure in reversed(history.all(MountFailed))}
    for lease, tenure in history.leases.items():
        calls = causes.flushes[lease] + causes.renewals[lease]
        fenced = (call.at for call in calls if call.error == "fenced")
        end = failed.get(lease, next(fenced, None))
        explained = end is None or causes.first(tenure.leased) < end
        promise = NEVER_EARLY if lease in causes.terms else LASTS
        yield Verdict(promise, explained, f"{tenure.leased} ended at {end}")


def expiries(history: History) -> Verdicts:
    """A lease that only ran out has every step saved, at the position that `renew` gives."""
    causes = _Causes(history)
    for expired in history.all(Expired):
        tenure = history.leases[expired.lease]
        leased = tenure.leased
        lapses = [
            freeze.began + SURELY_LIVE_SECONDS
            for freeze in causes.freezes(leased)
            if freeze.seconds > SURELY_LIVE_SECONDS
        ]
        if min([causes.first_blow(leased), *lapses]) < expired.at or not tenure.states:
            continue
        if expired.position is None:
            yield Verdict(EXPIRY_SAVES, False, f"{expired} has no position")
        elif (tree := history.tree((leased.session, expired.position))) is not None:
            counts = tenure.prefixes(tree)
            kept = max(counts, default=-1) >= expired.steps
            yield Verdict(EXPIRY_SAVES, kept, f"{expired}, which has steps {counts}")


def plain_resumes(history: History) -> Verdicts:
    """Until something happens to a lease or its host, a resume with no takeover is `held`."""
    if not history.all(Fault):
        return
    causes = _Causes(history)
    for leased in (tenure.leased for tenure in history.leases.values()):
        healthy_until = causes.healthy_until(leased)
        for call in causes.claims[leased.session]:
            is_plain = call.args[0] == "resume" and "--takeover" not in call.args
            if not is_plain or not leased.at < call.at < healthy_until:
                continue
            if call.error == "held" or call.answer.get("epoch", 0) > leased.epoch:
                yield Verdict(HEALTHY, call.error == "held", f"{call} took {leased}")


def bare_calls(history: History) -> Verdicts:
    """A fork or a read is `held` only if something has happened to the holder."""
    if not history.all(Fault):
        return
    causes = _Causes(history)
    for call in history.all(Called):
        # A merge is also `held` for its target.
        if call.args[0] not in _ASKS_HOLDER or call.args[0] == "merge" or call.error != "held":
            continue
        granted = [t.leased for t in history.tenures[call.args[1]] if t.leased.at < call.began]
        for leased in granted[-1:]:
            frozen = any(f.began < call.at and call.began < f.at for f in causes.freezes(leased))
            explained = frozen or causes.healthy_until(leased) < call.at
            yield Verdict(HEALTHY, explained, f"{call} gave up on {leased}")


def cut_commands(history: History) -> Verdicts:
    """A command has no exit code only if its lease may have ended, or something was down."""
    if not history.all(Fault):
        return
    causes = _Causes(history)
    for ran in (ran for ran in history.all(Ran) if "error" in ran.outcome):
        leased = history.leases[ran.lease].leased
        if ran.outcome["error"] == "unavailable":
            explained = any(f.began < ran.at and ran.began < f.at for f in causes.freezes(leased))
        elif ran.outcome["error"] == "interrupted":
            outages = (f for f in history.all(Fault) if not f.kind.startswith("host"))
            during = [*outages, *causes.freezes(leased)]
            explained = any(f.began < ran.at and ran.began < f.at for f in during)
        else:
            explained = ran.outcome["error"] == "fenced" and causes.healthy_until(leased) < ran.at
        yield Verdict(CUT_SHORT, explained, str(ran))


def silences(history: History) -> Verdicts:
    """No call goes on without a silent holder's writes, even once its lease has been ended."""
    calls = history.all(Called)
    for silence in history.all(Silenced):
        during = [call for call in calls if silence.began < call.began and call.at < silence.at]
        relayed = (c for c in during if c.args[0] in (*_FLUSHES, "get"))
        flushes = [c for c in relayed if c.args[1] == silence.lease]
        for call in during:
            if call.args[0] not in _ASKS_HOLDER or call.exit == UNAVAILABLE:
                continue
            if call.args[1] == silence.session:
                yield Verdict(SILENT, call.error == "held", str(call))
            elif call.args[1] == f"{silence.session}@saved":
                yield Verdict(SILENT, call.exit == 0, str(call))
        successor = history.leases[silence.lease].successor
        for call in (call for call in flushes if call.exit != UNAVAILABLE):
            position = call.answer.get("error", {}).get("position")
            is_last = successor is None or position == successor.leased.position
            kept = call.error == "fenced" and position is not None and is_last
            yield Verdict(LAPSED, kept, f"{call}, and then {successor and successor.leased}")


def placement(history: History) -> Verdicts:
    """A draining host gets no session, and no sound one gets most of a fork's children."""
    for drained in history.all(Drained):
        for leased in history.all(Leased):
            if drained.began < leased.began and leased.at < drained.at:
                yield Verdict(PLACED, leased.host != drained.host, f"{leased} during {drained}")
    for spread in history.all(Spread):
        most = max(Counter(spread.hosts).values())
        yield Verdict(PLACED, 2 * most <= len(spread.hosts), str(spread))
