"""Holds a history to each promise.

A check yields one verdict for each thing that it could judge. Order comes from epochs and
positions, and from time only between processes that share a monotonic clock.
"""

from collections import defaultdict
from collections.abc import Callable
from itertools import pairwise, zip_longest

from . import model
from .bases import COMMITTED, PULLED, SHARED_FILES, SHARED_LAYERS
from .client import CONFLICTS, UNAVAILABLE
from .commands import GIT_HOOKED, GIT_STATUS, OWN_WORKSPACE
from .contents import GARBAGE
from .history import History, Tenure
from .holder import SAVES
from .late_copies import LATE_COPIES
from .lease_checks import (
    CUT_SHORT,
    EXPIRY_SAVES,
    HEALTHY,
    LAPSED,
    NEVER_EARLY,
    PLACED,
    SILENT,
    bare_calls,
    cut_commands,
    endings,
    expiries,
    placement,
    plain_resumes,
    silences,
)
from .lifetimes import BY_LABEL
from .likeness import ALIKE
from .merge_checks import determinism, merges
from .merge_races import IN_TURN, OUTPUTS_FIRST
from .model import Tree, difference
from .name_races import CONTESTED, ONE_BASE
from .outages import LIMIT_RETURNS, LIVING_CLIENT, NO_TIME_LIMIT, UNREAD_OUTPUT
from .racers import WRITERS
from .racing import EQUALS_MOUNT
from .record import (
    Broken,
    Called,
    Compared,
    Counted,
    Discarding,
    Head,
    Leased,
    Made,
    MountFailed,
    Raced,
    Ran,
    Read,
    ReadBack,
    Reread,
    Revived,
    Saved,
    Seen,
    Signalled,
    Tallied,
)
from .remote import OWN_RESULT, PUT_ONCE, PUT_SAVED, WHOLE_ROOT
from .remote_checks import FINAL, FINAL_APART, ONE_VERSION, finality, versions
from .sealed_checks import gates
from .siblings import APART, OWN_EXIT
from .teams import NAMESPACES
from .time_limits import KEPT, KILLS_ALL, OWN_TIME, time_limits
from .upgrades import HEARD, UPGRADES
from .verdict import Verdict, Verdicts

RACING = "no racing write is lost"
STORE_ORDER = "a store keeps its place"
RUNS_ONCE = "exec runs once"
PROMISES = (
    *(f"saved by {how}" for how in (*SAVES, "pause", "fork", "spawn", "read", "merge")),
    RACING,
    STORE_ORDER,
    EQUALS_MOUNT,
    "only a suffix is lost",
    "one linear history",
    "zombies are fenced",
    "a position never changes",
    "a fork equals its parent",
    "a fork outlives its parent",
    "times and inodes are kept",
    "merges are three-way",
    "merge policies are followed",
    "merges stamp what they change",
    "conflicts are refused",
    "merges are deterministic",
    "a key acts once",
    "no stale resume",
    "no wrong file",
    "a live mount gives no error",
    "no false refusal",
    OWN_WORKSPACE,
    OWN_EXIT,
    APART,
    GIT_STATUS,
    GIT_HOOKED,
)
UNDER_OWN_FAULTS = (
    HEALTHY,
    SILENT,
    LAPSED,
    CUT_SHORT,
    PLACED,
    COMMITTED,
    SHARED_FILES,
    SHARED_LAYERS,
    PULLED,
    ONE_BASE,
    LATE_COPIES,
    IN_TURN,
    OUTPUTS_FIRST,
    OWN_RESULT,
    RUNS_ONCE,
    WHOLE_ROOT,
    PUT_ONCE,
    PUT_SAVED,
    KEPT,
    OWN_TIME,
    KILLS_ALL,
    NEVER_EARLY,
    EXPIRY_SAVES,
    BY_LABEL,
    NAMESPACES,
)
"""These too must be exercised by a run that injects its own faults."""
UNDER_OUTAGES = (
    FINAL,
    FINAL_APART,
    ONE_VERSION,
    ALIKE,
    NO_TIME_LIMIT,
    LIMIT_RETURNS,
    LIVING_CLIENT,
    UNREAD_OUTPUT,
    HEARD,
    UPGRADES,
    GIT_HOOKED,
    OWN_RESULT,
)
"""A run with `--outages` must exercise these, and is held to the others where it meets them."""
RECOVERS = "the cluster recovers"
HEARS = "a host hears every signal"

_DEAD_MOUNT = {"EIO", "ENOTCONN", "ECONNABORTED", "ESTALE", "EFAULT"}
_READS = {"enter", "read", "close", "fsync", "fdatasync", "fsync-directory", "syncfs"}
_GONE_MOUNT = _DEAD_MOUNT | {"ENOENT", "ENODATA", "ENOTSUP", "EOPNOTSUPP"}


def _written(history: History) -> dict[str, list[tuple[int, Tree]]]:
    """For each lease, the positions of its that someone saw, in order."""
    written = defaultdict(list)
    for point, sightings in sorted(history.seen.items()):
        if tenure := history.author(point):
            written[tenure.leased.lease].append((point[1], sightings[0].tree))
    return written


def prefixes(history: History) -> Verdicts:
    """Each position holds a prefix of its writer's steps, no shorter than the one before."""
    for lease, positions in _written(history).items():
        tenure, floor = history.leases[lease], 0.0
        for position, tree in positions:
            where = f"{tenure.leased.session}@{position}, written under {lease},"
            counts = tenure.prefixes(tree)
            if not tenure.states and tenure.leased.position < position:
                start = history.tree((tenure.leased.session, tenure.leased.position))
                yield Verdict("one linear history", start in (None, tree), f"{where} has no writer")
                continue
            if not counts:
                nearest = min(tenure.states, key=lambda state: len(model.differing(state, tree)))
                evidence = f"{where} is no prefix of its steps: {difference(nearest, tree)}"
                yield Verdict("only a suffix is lost", False, evidence)
                continue
            yield Verdict("only a suffix is lost", True, where)
            later = [count for count in counts if count >= floor]
            evidence = f"{where} went back from step {floor} to step {counts[-1]}"
            yield Verdict("one linear history", bool(later), evidence)
            floor = later[0] if later else floor
    for point in filter(history.is_unexplained, history.seen):
        yield Verdict("one linear history", False, f"nobody wrote {point[0]}@{point[1]}")


def _contains(history: History, tenure: Tenure, save: Saved, position: int) -> bool | None:
    """Whether a position has a save's steps, or None if the record cannot tell."""
    if save.position is not None and position < save.position:
        return False
    point = (tenure.leased.session, position)
    tree = history.tree(point)
    if position < tenure.leased.position or tree is None:
        return None
    if position > tenure.leased.position and history.author(point) is not tenure:
        return None
    counts = tenure.prefixes(tree)
    return counts[-1] >= save.steps if counts else None


def saves(history: History) -> Verdicts:
    """A save is in the position that it returned, in the next resume, and in any later head."""
    heads = defaultdict(list)
    for head in history.all(Head):
        heads[head.session].append(head)
    for tenure in history.leases.values():
        session = tenure.leased.session
        for save in filter(lambda save: save.steps > 0, tenure.saves):
            later = {h.position for h in heads[session] if save.ended_before(h.clock, h.began)}
            later |= {save.position} if save.position is not None else set()
            later |= {tenure.successor.leased.position} if tenure.successor else set()
            found = {position: _contains(history, tenure, save, position) for position in later}
            lacking = sorted(position for position, has in found.items() if has is False)
            if lacking or any(found.values()):
                evidence = f"{session} at {lacking} lacks step {save.steps} of {save.lease}"
                yield Verdict(f"saved by {save.how}", not lacking, evidence)


def epochs(history: History) -> Verdicts:
    """One lease has each epoch, and starts no earlier than anything known of those before."""
    grants = defaultdict(list)
    for leased in history.all(Leased):
        grants[leased.session, leased.epoch].append(leased)
    for (session, epoch), granted in grants.items():
        evidence = f"epoch {epoch} of {session} was granted {len(granted)} times"
        yield Verdict("one linear history", len(granted) == 1, evidence)
    for tenures in history.tenures.values():
        for old, new in pairwise(tenures):
            reached = max([old.leased.position, *(save.position or 0 for save in old.saves)])
            evidence = f"{new.leased} starts before position {reached} of {old.leased.lease}"
            yield Verdict("no stale resume", new.leased.position >= reached, evidence)


def heads(history: History) -> Verdicts:
    """The newest position never goes back."""
    by_clock = defaultdict(list)
    for head in history.all(Head):
        by_clock[head.session, head.clock].append(head)
    for group in by_clock.values():
        for head in group:
            if earlier := [old.position for old in group if old.at < head.began]:
                evidence = f"{head} came after position {max(earlier)}"
                yield Verdict("no stale resume", head.position >= max(earlier), evidence)


def _defies_fence(history: History, save: Saved, refusal: Called) -> bool:
    """Whether a save was wrong to succeed after a command had said `fenced`."""
    if save.how in ("pause", "sync"):
        # A paused lease is `fenced` too, and pausing it again rightly succeeds.
        return save.how == "sync"
    if save.how != "syncfs" and refusal.ended_before(save.clock, save.began):
        return True
    # A `syncfs` asks no server if it has nothing to save, and any other call was already under way.
    tenure = history.leases[save.lease]
    knew = any(f.lease == save.lease and f.at < save.at for f in history.all(MountFailed))
    if knew or tenure.successor is None:
        return knew
    return _contains(history, tenure, save, tenure.successor.leased.position) is False


def zombies(history: History) -> Verdicts:
    """Steps taken after the lease had moved are never acknowledged, and `fenced` is final."""
    fenced: dict[str, Called] = {}
    for call in history.all(Called):
        if call.args[0] in ("sync", "pause") and call.error == "fenced":
            fenced.setdefault(call.args[1], call)
    for lease, tenure in history.leases.items():
        if refusal := fenced.get(lease):
            after = [
                s for s in tenure.saves if s.at > refusal.at and _defies_fence(history, s, refusal)
            ]
            yield Verdict("zombies are fenced", not after, f"{lease} was fenced, and then {after}")
        if tenure.successor is None or not tenure.states:
            continue
        moved = tenure.successor.leased
        timely = sum(len(p.steps) for p in tenure.plans if not moved.ended_before(p.clock, p.at))
        if timely < len(tenure.steps):
            allowed = tenure.states[: timely + 1]
            late = [save for save in tenure.saves if tenure.states[save.steps] not in allowed]
            tree = history.tree((moved.session, moved.position))
            counts = tenure.prefixes(tree) if tree is not None else []
            shown = bool(counts) and counts[0] > timely
            evidence = f"{lease} had moved by step {timely}; saved: {late}; seen: {counts}"
            yield Verdict("zombies are fenced", not late and not shown, evidence)


def positions(history: History) -> Verdicts:
    """Everyone who sees a position sees the same, through any fork and at any time."""
    deleted = {
        session: call
        for call in history.all(Called)
        if call.args[0] == "delete" and call.exit == 0
        for session in call.args[1:]
    }
    for (session, position), (first, *others) in history.seen.items():
        for seen in others:
            promise = "a position never changes"
            if seen.session != first.session:
                promise = "a fork equals its parent"
            if session in deleted and deleted[session].ended_before(seen.clock, seen.at):
                promise = "a fork outlives its parent"
            evidence = f"{first.session} and {seen.session} differ at {position}: "
            same = seen.tree == first.tree
            yield Verdict(promise, same, evidence + difference(first.tree, seen.tree))


def stamps(history: History) -> Verdicts:
    """A position has the mtimes, ctimes and inode numbers that its writer saw, for everyone."""
    for (session, position), known in history.stamps.items():
        fullest = history.inodes((session, position)) or (known[0] if known else {})
        for other in (other for other in known if other is not fullest):
            changed = {
                path: (fullest[path], stamp)
                for path, stamp in other.items()
                if path in fullest and stamp != fullest[path][: len(stamp)]
            }
            evidence = f"{session}@{position} was seen with both of {changed}"
            yield Verdict("times and inodes are kept", not changed, evidence)


def keys(history: History) -> Verdicts:
    """A repeated key gives the first answer and does nothing more. A misused one is refused."""
    for key, calls in history.keyed.items():
        answered = [call for call in calls if call.exit in (0, CONFLICTS)]
        for call in calls if answered else []:
            first = answered[0]
            if call is first or call.exit == UNAVAILABLE:
                continue
            if call.args != first.args:
                kept = call.error in ("key_reused", "not_found")
            elif call.error is None:
                kept = call.answer == first.answer
            else:
                # A key lasts as long as its session, and a repeated resume as long as its lease.
                lapsed = call.args[0] != "merge" and call.error in ("fenced", "not_found")
                kept = lapsed or call.began < first.at
            evidence = f"key {key} gave {first.answer}, and then {call.args} gave {call.answer}"
            yield Verdict("a key acts once", kept, evidence)
    for counted in history.all(Counted):
        yield Verdict("a key acts once", counted.expected == counted.found, str(counted))


def files(history: History) -> Verdicts:
    """No byte is wrong, a mount shows its own writes, and it fails only as a dead mount may."""
    for seen in history.all(Seen):
        bad = [path for path, node in seen.tree.items() if any(t == GARBAGE for t, _ in node.runs)]
        yield Verdict("no wrong file", not bad, f"{seen.session}@{seen.position}: garbage in {bad}")
    for read in history.all(ReadBack):
        expected = history.leases[read.lease].states[read.steps]
        evidence = f"{read.lease} after step {read.steps}: {difference(expected, read.tree)}"
        yield Verdict("no wrong file", read.tree == expected, evidence)
    for reread in history.all(Reread):
        yield Verdict("no wrong file", reread.same, str(reread))
    for failure in history.all(MountFailed):
        allowed = _GONE_MOUNT if failure.doing == "enter" else _DEAD_MOUNT
        # A host that is stopping refuses changes while it saves its mounts.
        ending = failure.errno == "EROFS" and failure.doing not in _READS
        yield Verdict("no wrong file", ending or failure.errno in allowed, str(failure))


def errors(history: History) -> Verdicts:
    """Faults only delay a program, so a mount that gave it an error must have ended for good."""
    revived = {event.lease for event in history.all(Revived)}
    for failure in history.all(MountFailed):
        evidence = f"{failure}, and then the mount took a change"
        yield Verdict("a live mount gives no error", failure.lease not in revived, evidence)


def races(history: History) -> Verdicts:
    """What a racer wrote before a save is in every later fork, and no store is overtaken."""
    for race in history.all(Raced):
        lost = [at for at, saved in enumerate(race.saved) if race.kept[at] < saved]
        where = [(at // len(WRITERS), WRITERS[at % len(WRITERS)]) for at in lost[:4]]
        evidence = f"{race.lease} lost {len(lost)} saved writes, on these pages first: {where}"
        yield Verdict(RACING, not lost, evidence)
        for position, (stored, written) in race.orders.items():
            evidence = f"{race.lease} at {position} has store {stored} and write {written}"
            yield Verdict(STORE_ORDER, stored - written in (0, 1), evidence)


def comparisons(history: History) -> Verdicts:
    for compared in history.all(Compared):
        differences = [
            (name, index, *pair)
            for name in sorted(compared.expected.keys() | compared.found.keys())
            for index, pair in enumerate(
                zip_longest(compared.expected.get(name, []), compared.found.get(name, []))
            )
            if pair[0] != pair[1]
        ]
        evidence = f"{compared.what}: {len(differences)} differ, first {differences[:4]}"
        yield Verdict(compared.promise, not differences, evidence)


def exit_codes(history: History) -> Verdicts:
    """A command gives what it would have given undisturbed, or nothing. After a pause, nothing."""
    for ran in (ran for ran in history.all(Ran) if "exit" in ran.outcome):
        pauses = (save for save in history.leases[ran.lease].saves if save.how == "pause")
        is_late = any(pause.ended_before(ran.clock, ran.began) for pause in pauses)
        yield Verdict(ran.promise, ran.outcome == ran.expected and not is_late, str(ran))


def tallies(history: History) -> Verdicts:
    """No command runs twice, and what one wrote before a save is saved."""
    for tallied in history.all(Tallied):
        for key in {*tallied.saved, *tallied.runs}:
            count = tallied.runs.get(key, 0)
            yield Verdict(RUNS_ONCE, count == 1, f"{key} ran {count} times under {tallied.lease}")


def bases(history: History) -> Verdicts:
    """A base has the files that it was made of, whoever reads it and whenever."""
    made = {it.base: it for it in history.all(Made)}
    for read in (read for read in history.all(Read) if read.base in made):
        first = made[read.base]
        yield Verdict(first.promise, read.sums == first.sums, f"{first}, and then {read}")


def signals(history: History) -> Verdicts:
    for sent in history.all(Signalled):
        yield Verdict(HEARS, sent.heard, str(sent))


def refusals(history: History) -> Verdicts:
    """Nothing is `internal` or `corrupt`, and only what someone discarded is ever gone."""
    deleted, trimmed = set(), defaultdict(list)
    for discard in history.all(Discarding):
        if discard.before is None:
            deleted.add(discard.session)
        else:
            trimmed[discard.session].append(discard.before)
    for call in history.all(Called):
        is_contested = call.args[0] == "commit" and call.args[-1].startswith(CONTESTED)
        if call.args[0] == "cluster" or (is_contested and call.error == "invalid"):
            continue
        if call.error in ("not_found", "trimmed") and len(call.args) > 1:
            session, _, position = call.args[1].partition("@")
            if session in history.origins and history.complete:
                gone = session in deleted
                if call.error == "trimmed":
                    gone = position.isdigit() and int(position) < max(trimmed[session], default=0)
                yield Verdict("no false refusal", gone, str(call))
        else:
            yield Verdict(
                "no false refusal", call.exit in (0, 3, CONFLICTS, UNAVAILABLE), str(call)
            )
    for broken in history.all(Broken):
        yield Verdict(RECOVERS, False, broken.what)


CHECKS: tuple[Callable[[History], Verdicts], ...] = (
    prefixes,
    saves,
    epochs,
    heads,
    zombies,
    finality,
    time_limits,
    versions,
    gates,
    positions,
    stamps,
    merges,
    determinism,
    keys,
    files,
    errors,
    races,
    comparisons,
    exit_codes,
    tallies,
    bases,
    cut_commands,
    endings,
    expiries,
    plain_resumes,
    bare_calls,
    silences,
    placement,
    signals,
    refusals,
)


def judge(history: History) -> Verdicts:
    for check in CHECKS:
        yield from check(history)
