"""The scenes in which a worker edits two forks and merges them."""

from concurrent.futures import ThreadPoolExecutor
from random import Random

from . import steps
from .client import CONFLICTS, Refused, fresh_key
from .record import Answer, Counted, Merging
from .sessions import SHARED, Sessions, split
from .steps import Scope

_NEW_LINKS = ("link",)
"""The rule by path does not say what a new name shows when the other side edits the file."""
_GLOBS = ("*.log", "[01]", "[123]", "[0-9]*")
_MIDDLE = steps.PATHS.index("b/0")
_SIDES = [
    (steps.PATHS[2:_MIDDLE], steps.PATHS[_MIDDLE:]),
    (steps.PATHS, steps.PATHS),
    (steps.DIRECTORIES.paths, steps.DIRECTORIES.paths),
]
"""Where the source and the target work: apart, anywhere, or on the same few directories."""


class Merger:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions
        self._client = sessions.client
        self._random = random

    def merge_forks(self, at: str) -> None:
        self._merge_twice(*self._fork_two(at))

    def merge_families(self, base: str) -> None:
        source, target = (self._sessions.create(base, self._sessions.private) for _ in range(2))
        self._merge_twice(f"{base}@0", source, target)

    def _merge_twice(self, ancestor: str, source: str, target: str) -> None:
        """Merges twice over, and then repeats every key with the source gone."""
        sessions, random = self._sessions, self._random
        merges = []
        for _ in range(2):
            seed, [(their_paths, our_paths)] = random.random(), random.choices(_SIDES, [3, 1, 1])
            theirs = self._edit(source, Scope(their_paths, _NEW_LINKS), seed)
            ours = self._edit(target, Scope(our_paths, _NEW_LINKS), seed)
            twin = sessions.fork_one(ours, sessions.private)
            self._merge_once(Merging(fresh_key(), ancestor, theirs, twin))
            sessions.delete(split(twin)[0])
            merges.append(Merging(fresh_key(), ancestor, theirs, ours))
            answer = self._merge_once(merges[-1])
            if answer["applied"]:
                ancestor = theirs
        sessions.delete(source)
        if random.random() < 0.3:
            self._client.attempt("gc", timeout=3)
        for merge in merges:
            self._client.insist(*_command(merge), key=merge.key)
        self._expect(target, answer["position"])
        sessions.look(sessions.fork_one(target, SHARED))
        sessions.delete(target)

    def merge_with_policy(self, at: str) -> None:
        """Merges under a policy, and then with none, which brings only what was excluded."""
        random = self._random
        ancestor, source, target = self._fork_two(at)
        scope = Scope(steps.FILES.paths[:6], (*_NEW_LINKS, "rename"))
        theirs, ours = self._edit(source, scope), self._edit(target, scope)
        rules = random.sample(["keep-target", "take-source"], 2)
        policy = {rules[0]: _GLOBS[-1]} if random.random() < 0.6 else {}
        policy = policy or {rule: random.choice(_GLOBS) for rule in rules}
        if random.random() < 0.5:
            policy["exclude"] = random.choice(_GLOBS)
        merge = Merging(fresh_key(), ancestor, theirs, ours, policy)
        self._client.attempt(*_command(merge), "--dry-run")
        self._expect(*split(ours))
        answer = self._merge_once(merge)
        if answer["applied"]:
            excluded = [policy["exclude"], ancestor] if "exclude" in policy else []
            merged = f"{target}@{answer['position']}"
            self._merge_once(Merging(fresh_key(), theirs, theirs, merged, {}, excluded))
        self._sessions.delete(source, target)

    def _fork_two(self, at: str) -> tuple[str, str, str]:
        """Returns their ancestor as `S@P`, the source and the target."""
        ancestor = self._sessions.fork_one(at, self._sessions.private)
        self._sessions.look(ancestor)
        target, _ = split(self._sessions.fork_one(ancestor, self._sessions.private))
        return ancestor, split(ancestor)[0], target

    def _edit(self, session: str, scope: Scope, common_seed: float | None = None) -> str:
        """Makes the edits that both sides make, and some of its own. Returns `S@P`."""
        with self._sessions.resume(session, "--takeover") as holder:
            if common_seed is not None:
                holder.work(Random(common_seed), 2, Scope(steps.PATHS[:2], _NEW_LINKS))
            holder.work(self._random, self._random.randint(1, 10), scope)
            holder.read_back()
            at = f"{session}@{holder.pause()}"
        self._sessions.look(at)
        return at

    def _merge_once(self, merge: Merging) -> Answer:
        """Sends two copies of a merge at once, as a caller that retries too soon would."""
        self._sessions.record(merge)
        command = _command(merge)
        with ThreadPoolExecutor() as pool:
            pool.submit(self._client.attempt, *command, key=merge.key, timeout=1)
            call = self._client.insist(*command, key=merge.key)
        if call.exit not in (0, CONFLICTS):
            raise Refused(f"merge {merge.key}: {call.answer}")
        target, _ = split(merge.target)
        self._sessions.look(target)
        self._expect(target, call.answer["position"])
        return call.answer

    def _expect(self, session: str, position: int) -> None:
        found = self._client.ok("show", session)["position"]
        self._sessions.record(Counted(f"the position of {session}", position, found))


def _command(merge: Merging) -> list[str]:
    policy = [f"--{rule}={glob}" for rule, glob in merge.policy.items()]
    return ["merge", merge.source, "--into", split(merge.target)[0], *policy]
