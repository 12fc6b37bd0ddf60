"""What a worker does: short scenes of a trainer and its agents, chosen at random.

Workers share sessions only through the cluster, so they can be on any machines.
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from random import Random

from . import steps
from .bases import read_base, witnesses
from .client import PATIENCE_SECONDS, Refused, fresh_key
from .files import Directory
from .holder import SAVES, Holder, holding
from .merging import Merger
from .record import Answer, Broken, Compared, Counted, Spread
from .sessions import SHARED, Sessions, split

SHARED_SESSIONS = 14
"""Few enough that workers meet, and that a frozen host's sessions soon move."""
GENERATIONS = 25


class Worker:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions
        self._client = sessions.client
        self._private = sessions.private
        self._targets = sessions.unmodelled()
        self._random = random

    def run(self, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        scenes: dict[Callable[[Answer], None], int] = {
            self._save_in_every_way: 2,
            self._outstay: 4,
            self._fork_unsaved: 4,
            self._spawn_unsaved: 4,
            self._read_unsaved: 2,
            self._cut_often: 6,
            self._merge_with_policy: 4,
            self._merge: 10,
            self._append: 6,
            self._work: 40,
            self._look_back: 12,
            self._branch: 8,
            self._storm: 3,
            self._trim: 4,
            self._collect: 3,
            self._merge_families: 3,
            self._renew: 3,
            self._descend: 1,
        }
        # Each scene comes once at first, and the merges come even if time is up by then. So a short
        # run exercises every promise, however slow the machine is.
        opening = list(scenes)
        with suppress(Refused):
            self._sessions.start_family(self._random)
        while time.monotonic() < deadline + (PATIENCE_SECONDS if self._merge in opening else 0):
            try:
                shared = self._sessions.find(SHARED)
                if not shared:
                    self._sessions.start_family(self._random)
                elif opening:
                    opening.pop(0)(self._random.choice(shared))
                elif lapsed := list(filter(_has_lapsed, shared)):
                    self._work(self._random.choice(lapsed))
                elif len(shared) > SHARED_SESSIONS:
                    self._retire(self._random.choice(shared))
                else:
                    [scene] = self._random.choices(list(scenes), list(scenes.values()))
                    scene(self._random.choice(shared))
            except Refused:
                time.sleep(0.1)

    def _work(self, about: Answer) -> None:
        """Resumes, writes and saves, and then pauses or just walks away."""
        random = self._random
        flags = ["--takeover"] if random.random() < 0.4 else []
        with self._sessions.resume(about["session"], *flags) as holder:
            for _ in range(random.randint(1, 10)):
                if random.random() < 0.2:
                    holder.work(random, random.randint(1, 40), steps.LOGS)
                holder.work(random, random.randint(1, 12))
                if random.random() < 0.6:
                    holder.save(random, random.choice(SAVES))
                    if random.random() < 0.3:
                        self._sessions.look(f"{holder.session}@saved")
                time.sleep(random.expovariate(10))
            if random.random() < 0.3:
                holder.read_back()
            if random.random() < 0.8:
                holder.pause()

    def _save_in_every_way(self, about: Answer) -> None:
        """Looks at once after each save, before a background one can cover for it."""
        session, _ = split(self._sessions.fork_one(self._some_position(about), self._private))
        with self._sessions.resume(session, "--takeover") as holder:
            for how in self._random.sample(SAVES, len(SAVES)):
                holder.work(self._random, 3)
                holder.save(self._random, how)
                self._sessions.look(f"{session}@saved")
            child = self._sessions.fork_one(f"{session}@{holder.pause()}", self._private)
        self._sessions.look(child)
        self._sessions.delete(session)
        self._sessions.look(child)
        self._sessions.delete(split(child)[0])

    def _fork_unsaved(self, about: Answer) -> None:
        """Forks a session whose holder has not saved. If that succeeds, it has every write."""
        with self._sessions.resume(about["session"], "--takeover") as holder:
            holder.work(self._random, 6)
            child = self._sessions.fork_one(holder.session, SHARED)
            holder.vouch("fork", split(child)[1])
            holder.pause()
        self._sessions.look(child)

    def _spawn_unsaved(self, about: Answer) -> None:
        """Spawns from a parent that has not saved, and again while it is writing and saving.

        Hosts mount the children during the fork's commit, and the parent's head can move meanwhile.
        """
        sessions, random = self._sessions, self._random
        session, _ = split(sessions.fork_one(self._some_position(about), self._private))
        with sessions.resume(session, "--takeover") as parent, ThreadPoolExecutor() as pool:
            parent.work(random, 6)
            children = sessions.spawn(session, 2)
            parent.vouch("spawn", children[0].mount["position"])
            spawning = [pool.submit(sessions.spawn, at, 2) for at in (session, f"{session}@saved")]
            parent.work_while_saving(random, 40, steps.ANYTHING)
            children += [child for spawn in spawning for child in spawn.result()]
            parent.pause()
        for child in children:
            with suppress(Refused), holding(child):
                child.work(random, 2)
                child.save(random, random.choice(SAVES))
                sessions.look(f"{child.session}@{child.pause()}")
        for position in {child.mount["position"] for child in children}:
            sessions.look(f"{session}@{position}")
        sessions.delete(session, *(child.session for child in children))

    def _read_unsaved(self, about: Answer) -> None:
        """Exports a session whose holder has not saved, and then merges from it likewise."""
        sessions, targets = self._sessions, self._targets
        start = sessions.fork_one(self._some_position(about), self._private)
        session, _ = split(start)
        with sessions.resume(session, "--takeover") as holder:
            holder.work(self._random, 3)
            holder.vouch("read", sessions.look(session))
            target, _ = split(targets.fork_one(start, targets.private))
            holder.work(self._random, 3)
            self._client.ok("merge", session, "--into", target, key=fresh_key())
            # If the lease is still this one, then it was during the merge.
            holder.save(self._random, "sync")
            holder.pause()
        with targets.exported(target) as (path, _), closing(Directory(str(path))) as files:
            trees = holder.tree, files.read()[0]
        contents = [{name: [n.kind, n.runs] for name, n in tree.items()} for tree in trees]
        sessions.record(Compared("saved by merge", f"{holder.lease} and {target}", *contents))
        sessions.delete(session, target)

    def _cut_often(self, about: Answer) -> None:
        self._cut(about, 120, self._random.choice([steps.ANYTHING, steps.DIRECTORIES]))

    def _append(self, about: Answer) -> None:
        """Appends a few bytes at a time to several files, as logs are written."""
        self._cut(about, 600, steps.LOGS)

    def _cut(self, about: Answer, count: int, scope: steps.Scope) -> None:
        session, first = split(self._sessions.fork_one(self._some_position(about), self._private))
        with self._sessions.resume(session, "--takeover") as holder:
            holder.work_while_saving(self._random, count, scope)
            last = holder.pause()
        for position in self._random.sample(range(first, last + 1), min(8, last + 1 - first)):
            self._sessions.look(f"{session}@{position}")
        self._sessions.delete(session)

    def _outstay(self, about: Answer) -> None:
        """Goes on writing and saving in a mount whose lease has been taken over."""
        with self._sessions.resume(about["session"], "--takeover") as zombie:
            zombie.work(self._random, 4)
            with self._sessions.resume(about["session"], "--takeover") as holder:
                holder.work(self._random, 4)
                holder.save(self._random, "fsync")
            zombie.work(self._random, 4)
            zombie.save(self._random, self._random.choice(SAVES))
            zombie.pause()

    def _some_position(self, about: Answer) -> str:
        old = self._random.randint(about["oldest"], about["position"])
        return str(about["session"] + self._random.choice(["", "@saved", f"@{old}", f"@{old}"]))

    def _look_back(self, about: Answer) -> None:
        self._sessions.look(self._some_position(about))
        self._sessions.look(f"{about['session']}@{about['oldest']}")

    def _branch(self, about: Answer) -> None:
        self._sessions.look(self._sessions.fork_one(self._some_position(about), SHARED))

    def _descend(self, about: Answer) -> None:
        """Forks, writes and deletes the parent, generation after generation."""
        session, _ = split(self._sessions.fork_one(self._some_position(about), self._private))
        for _ in range(GENERATIONS):
            with self._sessions.resume(session, "--takeover") as holder:
                holder.work(self._random, 3)
                child = self._sessions.fork_one(f"{session}@{holder.pause()}", self._private)
            self._sessions.delete(session)
            session, _ = split(child)
        self._sessions.look(self._sessions.fork_one(session, SHARED))
        self._sessions.delete(session)

    def _trim(self, about: Answer) -> None:
        before = self._random.randint(about["oldest"], about["position"])
        self._sessions.trim(about["session"], before)

    def _collect(self, _: Answer) -> None:
        self._client.attempt("gc", timeout=3)

    def _renew(self, _: Answer) -> None:
        """Clears away what failed scenes left, and starts a family, so the population is steady."""
        for about in self._sessions.find(self._private):
            self._retire(about)
        self._targets.discard_private()
        self._sessions.delete_unused_bases()
        self._sessions.start_family(self._random)

    def _retire(self, about: Answer) -> None:
        """Deletes a session, having seen what its last holder left."""
        with self._sessions.resume(about["session"], "--takeover") as holder:
            holder.pause()
        self._sessions.delete(about["session"])

    def _storm(self, about: Answer) -> None:
        """Forks and mounts many children under one key, which is then repeated and misused."""
        sessions, key, count = self._sessions, fresh_key(), self._random.choice([4, 8, 16])
        at, label = self._some_position(about), f"storm={key}"
        flags = ["--resume", "--host", sessions.host, *sessions.labelled(self._private, label)]
        began = time.monotonic()
        children = sessions.fork(at, "-n", str(count), *flags, key=key)["children"]
        self._client.attempt("fork", at, "-n", str(count), *flags, key=key)
        self._client.attempt("fork", at, "-n", str(count + 1), *flags, key=key)
        sessions.record(Counted(f"children under key {key}", count, len(sessions.find(label))))
        for mount in children:
            with suppress(Refused), holding(Holder(self._client, mount, began)) as holder:
                holder.work(self._random, 2)
                holder.pause()
        sessions.look(self._random.choice(children)["session"])
        sessions.delete(*(mount["session"] for mount in children))

    def _merge(self, about: Answer) -> None:
        Merger(self._sessions, self._random).merge_forks(self._some_position(about))

    def _merge_families(self, about: Answer) -> None:
        Merger(self._sessions, self._random).merge_families(about["base"])

    def _merge_with_policy(self, about: Answer) -> None:
        Merger(self._sessions, self._random).merge_with_policy(self._some_position(about))


def _has_lapsed(about: Answer) -> bool:
    return about["holder"] is not None and not about["holder"]["live"]


def repeat(scene: Callable[[], None], seconds: float, rest: float) -> None:
    """Plays one scene again and again, and past the end of the faults if it has yet to finish."""
    deadline, finished = time.monotonic() + seconds, False
    while time.monotonic() < deadline + (0 if finished else PATIENCE_SECONDS):
        try:
            scene()
            finished = True
            time.sleep(max(0, min(rest, deadline - time.monotonic())))
        except Refused:
            time.sleep(0.1)


def spread(sessions: Sessions) -> None:
    """Has the cluster place the children of one fork, which is judged only if nothing is broken."""
    sessions = sessions.anywhere()
    parent = sessions.create(sessions.import_base(Random(0), 8), sessions.private)
    children = sessions.spawn(parent, 8)
    sessions.record(Spread([child.host for child in children]))
    for child in children:
        with holding(child):
            child.pause()


def audit(sessions: Sessions) -> None:
    """With the faults and the workers gone, everything left must be readable and intact."""

    def release(about: Answer) -> None:
        with sessions.resume(about["session"], "--takeover") as holder:
            holder.pause()

    def reread(about: Answer) -> None:
        sessions.look(f"{about['session']}@{about['oldest']}")
        release(about)

    try:
        everything = sessions.find()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(release, [about for about in everything if about["holder"]]))
            sessions.client.ok("gc")
            list(pool.map(reread, everything))
        for about in witnesses(sessions).find():
            read_base(sessions, about["base"])
        sessions.client.ok("check")
    except Refused as refusal:
        sessions.record(Broken(f"after the faults had ended, {refusal}"))
