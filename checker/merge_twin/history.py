"""One seed: two sides work and merge, several times over, and git judges each result."""

import re
import subprocess
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from ..client import HUNG_SECONDS
from ..local_cluster import Cluster

APPLIED = "merges that applied"
REFUSED = "merges with conflicts"

_WORK = (Path(__file__).parent / "work.sh").read_text()
_STEPS = re.findall(r"^step_(\w+)\(\)", _WORK, re.MULTILINE)
_ROUNDS = 3
_POLICIES = [[], ["--keep-target=*"], ["--take-source=*"], ["--take-source=.git"]]
# The first are for the work tree, and also match git's own files. The last name those.
_EXCLUSIONS = [
    *("build", "logs", "[0-9a-f][0-9a-f]/", "*.pack", "dev", "HEAD", "trees"),
    *(".git/logs", ".git/refs/heads/dev", ".git/worktrees", "/.git/HEAD", ".git/objects/[0-3]?"),
]


@dataclass
class Facts:
    """What git says of one state of the workspace, for each git directory."""

    broken: dict[str, str] = field(default_factory=dict)
    commits: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    checkouts: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Workspace:
    cluster: Cluster
    variables: Mapping[str, str]

    def fork(self, session: str) -> str:
        return str(self.cluster.call("fork", session)["children"][0])

    def run(self, session: str, script: str) -> Facts:
        whole = f"{_WORK}\n{script}\ndescribe"
        done = subprocess.run(
            [self.cluster.binary, "run", session, "--", "bash", "-c", whole],
            env=self.variables,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=HUNG_SECONDS,
            check=False,
        )
        if done.returncode:
            raise RuntimeError(f"{script} gave {done.returncode}:\n{done.stdout}{done.stderr}")
        facts = Facts()
        for kind, place, value in (line.split(" ", 2) for line in done.stdout.splitlines()):
            if kind == "commit":
                facts.commits[place].add(value)
            else:
                {"broken": facts.broken, "checkout": facts.checkouts}[kind][place] = value
        return facts


def _faults(
    old: Facts, source: Facts, target: Facts, merged: Facts, *, is_named: bool
) -> list[str]:
    """`is_named` says that the caller has excluded some of git's files by name."""
    faults = [f"git fsck fails in {place}: {text}" for place, text in merged.broken.items()]
    for place in source.commits.keys() | target.commits.keys():
        theirs, ours = source.commits.get(place), target.commits.get(place)
        if place not in merged.commits and not (theirs and ours):
            continue  # One side removed the whole repository.
        theirs, ours = theirs or set(), ours or set()
        needed = theirs & ours | (theirs | ours) - old.commits.get(place, set())
        if lost := needed - merged.commits.get(place, set()):
            faults.append(f"{place} has no name for {' '.join(sorted(lost))}")
    for place, state in merged.checkouts.items():
        sides = [it.checkouts.get(place) for it in (source, target)]
        if state not in sides and not is_named:
            faults.append(f"{place} is at {state!r}, but the sides are at {sides}")
    return faults


def _work(random: Random, name: str) -> str:
    def step(index: int) -> str:
        start = f"ME={name}{index} N={random.randrange(1000)}"
        return f"(set -e; {start}; step_{random.choice(_STEPS)}) > /dev/null 2>&1"

    # A side that does nothing makes the merge a fast-forward.
    return "\n".join(step(it) for it in range(random.choice([0, 2, 3, 3, 4, 5])))


def play(
    workspace: Workspace, start: str, old: Facts, random: Random, log: list[str]
) -> tuple[Counter[str], list[str]]:
    """Gives what happened, and the faults of the first merge that has any."""
    counts: Counter[str] = Counter()
    source, target = workspace.fork(start), workspace.fork(start)
    is_named = False
    for turn in range(_ROUNDS):
        sides = []
        for session, name in ((source, f"s{turn}"), (target, f"t{turn}")):
            script = _work(random, name)
            log.append(f"in {session}:\n{script}")
            sides.append(workspace.run(session, script))
        if broken := sides[0].broken | sides[1].broken:
            return counts, [f"git fsck fails after a side's own work: {broken}"]
        excluded = random.sample(_EXCLUSIONS, random.choice([0, 0, 1, 2]))
        is_named |= any(".git" in it for it in excluded)
        flags = ["--preset=code", *(f"--exclude={it}" for it in excluded)]
        # After a conflict the caller lets a side win.
        for policy in (random.choice(_POLICIES), random.choice(_POLICIES[1:3])):
            answer = workspace.cluster.call("merge", source, "--into", target, *flags, *policy)
            log.append(f"merge {source} --into {target} {' '.join(flags + policy)}\n{answer}")
            counts[APPLIED if answer["applied"] else REFUSED] += 1
            if answer["applied"]:
                break
        else:
            continue
        merged = workspace.run(workspace.fork(target), "")
        if faults := _faults(old, sides[0], sides[1], merged, is_named=is_named):
            return counts, faults
        # What an exclusion kept the source from dropping was not made by the target.
        earlier, old = old, sides[0]
        for place, commits in earlier.commits.items() if is_named else ():
            old.commits[place] |= commits
        if random.random() < 0.5:
            source, target = target, source
    return counts, []
