"""Records what E2B's own SDK sends and gets back while nodes fail, and checks each answer.

    FORKLOG_BIN=target/release/forklog .venv/bin/python journal/experiments/e2b_record.py OUT SEED SECONDS [FAULTS] [overlay]

Each sandbox has one owner, who knows every state that it may be in. `FAULTS` is a list with commas.
A sandbox may be lost only if a host was struck under its lease, or drained while it had a live process
or an outcome that nobody had heard.
"""

import hashlib
import json
import os
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(REPOSITORY / it) for it in ("scenarios", ".", "python/tests")]
sys.path.append(sys.path.pop(0))  # Its directory `e2b` must not hide the SDK.
for name in [it for it in os.environ if it.upper().endswith("_PROXY") or "E2B_" in it]:
    del os.environ[name]
os.environ["E2B_DOMAIN"] = "localhost"

import e2b  # noqa: E402
from harness import Scene  # noqa: E402
from harness.fronts import Front  # noqa: E402

ALL_FAULTS = "front-kill,front-freeze,server-kill,server-freeze,drain,drain,host-kill,host-freeze,outage,errors"
OUT, SEED, SECONDS = Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])
FAULTS = (sys.argv[4:] or [ALL_FAULTS])[0].replace("all", ALL_FAULTS).split(",")
OWNERS = int(os.environ.get("OWNERS", 8))
counts, lock = Counter[str](), threading.Lock()
record = OUT.open("w")
# A host keeps an outcome for 30 s after its caller has gone, and a turn may first sleep for 2 s.
UNHEARD_SECONDS = 32
struck: list[dict[str, Any]] = []
"""The faults so far, each with its times."""


def was_struck(faults: tuple[str, ...], since: float, until: float) -> bool:
    return any(
        it["fault"] in faults and it["began"] < until and it["ended"] > since for it in struck
    )


def note(event: str, **fields: object) -> None:
    with lock:
        counts[event] += 1
        print(
            json.dumps({"t": round(time.time(), 3), "event": event, **fields}, default=repr),
            file=record,
            flush=True,
        )


def hold(promise: str, is_kept: bool, *why: object) -> None:
    note(
        f"kept: {promise}" if is_kept else f"BROKEN: {promise}", **({} if is_kept else {"why": why})
    )
    if not is_kept:
        print("BROKEN", promise, repr(why)[:900], flush=True)
        raise GiveUp


class GiveUp(Exception):
    """The sandbox is lost, or nothing more is known of it."""


class Unknown(Exception):
    """The call has failed in a way that nobody would score."""


@dataclass
class Box:
    sdk: e2b.Sandbox
    turns: list[str] = field(default_factory=list)
    doubtful: set[str] = field(default_factory=set)
    """The turns whose calls failed. Each may have run once."""
    files: dict[str, str] = field(default_factory=dict)
    mark: str | None = None
    """The script that shows what no save keeps: a live process, or a file in memory."""
    is_paused: bool = False
    leased: float = field(default_factory=time.monotonic)
    """When it was made, or last woken."""
    unheard: list[float] = field(default_factory=list)
    """When each of its commands failed under that lease."""

    def may_be_lost(self) -> bool:
        now = time.monotonic()
        spells = [(it, it + UNHEARD_SECONDS) for it in self.unheard]
        spells += [(self.leased, now)] * bool(self.mark)
        is_evicted = any(was_struck(("drain",), *it) for it in spells)
        return is_evicted or was_struck(("host-kill", "host-freeze"), self.leased, now)


class Owner:
    def __init__(self, number: int, fronts: list[Front], end: float) -> None:
        self.random, self.fronts, self.end = Random(f"{SEED} {number}"), fronts, end
        self.parked: list[Box] = []

    def call(self, name: str, box: Box | None, work: Callable[[], Any]) -> Any:
        began, id = time.monotonic(), box and box.sdk.sandbox_id
        try:
            answer = work()
        except e2b.CommandExitException as exit:
            answer = exit
        except Exception as error:
            kind, text = type(error).__name__, str(error)
            note(f"failed: {kind}", call=name, box=id, text=text, seconds=time.monotonic() - began)
            # The SDK itself raises the first when a front is down.
            is_scored = not isinstance(error, e2b.SandboxUnreachableException) and isinstance(
                error, (e2b.TimeoutException, e2b.NotFoundException, e2b.InvalidArgumentException)
            )
            hold("no failure passes for the sandbox's own", not is_scored, name, id, kind, text)
            if "has been lost" in text or "leave its host" in text:
                faults = ("host-kill", "host-freeze")
                is_excused = box.may_be_lost() if box else was_struck(faults, began, float("inf"))
                hold("a sandbox is lost only for a cause", is_excused, name, id, text)
                hold("a paused sandbox is never lost", not (box and box.is_paused), name, id, text)
                raise GiveUp from None
            if box and name == "run":
                box.unheard.append(time.monotonic())
            raise Unknown(text) from None
        note(f"call: {name}", box=id, answer=repr(answer)[:80], seconds=time.monotonic() - began)
        return answer

    def insist(self, name: str, box: Box | None, work: Callable[[], Any]) -> Any:
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            try:
                return self.call(name, box, work)
            except Unknown as unknown:
                last = str(unknown)
                time.sleep(0.5)
        hold("calls work again after a fault", False, name, last)

    def run(self, box: Box, script: str) -> Any:
        return box.sdk.commands.run(script, timeout=100)

    def verify(self, box: Box, seen: list[str]) -> None:
        sure = [it for it in seen if it not in box.doubtful]
        is_kept = sure == box.turns and len(set(seen)) == len(seen)
        hold("every turn is there, once", is_kept, box.sdk.sandbox_id, seen[-9:], box.turns[-9:])

    def audit(self, box: Box) -> None:
        seen = self.insist("run", box, lambda: self.run(box, "touch turns; cat turns")).stdout
        self.verify(box, seen.split())
        for path, digest in box.files.items():
            data = self.insist("read", box, lambda: box.sdk.files.read(path, format="bytes"))
            hold("a file has its last bytes", sha(data) == digest, box.sdk.sandbox_id, path)

    def turn(self, box: Box) -> None:
        id, code, lines = (
            os.urandom(4).hex(),
            *map(self.random.choice, ([0, 0, 1, 7], [0, 0, 90000])),
        )
        nap, sync = map(self.random.choice, ([0, 0, 0, 0.5, 2], ["", "", "sync turns;"]))
        script = f"echo {id} >> turns; {sync} sleep {nap}; cat turns; seq {lines} >&2; "
        script += f"{box.mark or 'true'} || exit 99; exit {code}"
        try:
            done = self.call("run", box, lambda: self.run(box, script))
        except Unknown:
            box.doubtful.add(id)
            time.sleep(0.3)
            return
        box.turns.append(id)
        hold("nothing outside the files is lost in silence", done.exit_code != 99, box.mark)
        errors = "".join(f"{it + 1}\n" for it in range(lines))
        is_right = (done.exit_code, done.stderr) == (code, errors)
        hold("a command has its own outcome", is_right, script, done.exit_code, done.stderr[-200:])
        self.verify(box, done.stdout.split())

    def write(self, box: Box) -> None:
        path = f"file-{self.random.randrange(3)}"
        data = self.random.randbytes(self.random.choice([0, 100, 70_000, 600_000, 3_000_000]))
        box.files.pop(path, None)
        try:
            self.call("write", box, lambda: box.sdk.files.write(f"{path}-{sha(data)}", data))
            self.call("rename", box, lambda: box.sdk.files.rename(f"{path}-{sha(data)}", path))
        except Unknown:
            return
        box.files[path] = sha(data)

    def converse(self, box: Box) -> None:
        """A process is started through one front, and fed and followed through any."""
        words = [os.urandom(3).hex() for _ in range(3)]
        script = "head -n 3; exit 4"
        box.mark, mark = box.mark or "true", box.mark
        try:
            start = box.sdk.commands.run
            first = self.call(
                "start", box, lambda: start(script, background=True, stdin=True, timeout=0)
            )
            for word in words:
                self.switch(box)
                self.call("input", box, lambda: box.sdk.commands.send_stdin(first.pid, word + "\n"))
            done = self.call("wait", box, first.wait)
        except Unknown:
            raise GiveUp from None
        is_right = (done.exit_code, done.stdout.split()) == (4, words)
        hold("input arrives once, in order", is_right, done.stdout, words)
        box.mark = mark

    def options(self) -> dict[str, Any]:
        return self.random.choice(self.fronts).options | {"timeout": 3600}

    def switch(self, box: Box) -> None:
        id = box.sdk.sandbox_id
        if box.is_paused:
            box.leased, box.unheard = time.monotonic(), []
        box.sdk = self.insist("connect", box, lambda: e2b.Sandbox.connect(id, **self.options()))
        box.is_paused = False

    def settle(self, box: Box) -> None:
        """Leaves something that only the live sandbox has."""
        script, box.mark = self.random.choice(
            [
                (
                    "sleep 9999 >/dev/null 2>&1 & until pidof sleep; do :; done",
                    "ps | grep -q 'sleep 999[9]'",
                ),
                ("echo > /dev/shm/mark", "test -e /dev/shm/mark"),
            ]
        )
        try:
            self.call("run", box, lambda: self.run(box, script))
        except Unknown:
            raise GiveUp from None

    def copy(self, box: Box) -> None:
        try:
            if self.random.random() < 0.6:
                made = self.call("fork", box, lambda: box.sdk.fork(count=2, timeout=3600))
            else:
                name = self.call("snapshot", box, box.sdk.create_snapshot).snapshot_id
                made = [
                    self.call("create", None, lambda: e2b.Sandbox.create(name, **self.options()))
                ]
        except Unknown:
            return
        hold("a copy that would lose something is refused", not box.mark, box.mark)
        copies = [
            Box(it, list(box.turns), set(box.doubtful), dict(box.files))
            for it in made
            if isinstance(it, e2b.Sandbox)
        ]
        self.turn(box)
        for copy in copies:
            self.finish(copy, lambda it: (self.turn(it), self.audit(it)))

    def pause(self, box: Box) -> None:
        try:
            self.call("pause", box, lambda: box.sdk.pause(mode="filesystem"))
        except Unknown:
            raise GiveUp from None
        box.mark, box.is_paused = None, True

    def live(self, box: Box) -> None:
        for _ in range(self.random.choice([5, 20, 60])):
            if time.monotonic() > self.end:
                break
            chance = self.random.random()
            if chance < 0.5:
                self.turn(box)
            elif chance < 0.62:
                self.write(box)
            elif chance < 0.68:
                self.audit(box)
            elif chance < 0.76:
                self.switch(box)
            elif chance < 0.82:
                self.converse(box)
            elif chance < 0.88 and not box.mark:
                self.copy(box)
            elif chance < 0.9 and not box.mark:
                self.settle(box)
            elif chance < 0.96:
                self.pause(box)
                self.switch(box)
            else:
                time.sleep(self.random.random() * 4)
        self.pause(box)
        self.parked.append(box)

    def finish(self, box: Box, work: Callable[[Box], object]) -> None:
        try:
            work(box)
        except GiveUp:
            pass
        if box not in self.parked:
            try:
                self.insist("kill", None, box.sdk.kill)
            except GiveUp:
                pass

    def play(self) -> None:
        try:
            while time.monotonic() < self.end:
                made = self.insist(
                    "create", None, lambda: e2b.Sandbox.create("base", **self.options())
                )
                self.finish(Box(made), self.live)
        except Exception:
            note("BROKEN: the owner", why=traceback.format_exc())
            traceback.print_exc()

    def reread(self) -> None:
        while self.parked:
            self.finish(self.parked.pop(), lambda it: (self.switch(it), self.audit(it)))


def sha(data: bytes) -> str:
    return hashlib.sha1(data).hexdigest()[:12]


def strike(front: Front, lane: int, end: float, busy: set[str]) -> None:
    random = Random(f"{SEED} lane {lane}")

    def order(*words: object) -> None:
        for _ in range(5):
            if front.cluster.run("cluster", *words).code == 0:
                return

    while not time.sleep(random.uniform(1, 6)) and time.monotonic() < end:
        fault, seconds = random.choice(FAULTS), random.choice([0.5, 2, 5, 12])
        kind = {"drain": "host", "outage": "store", "errors": "store"}.get(
            fault, fault.split("-")[0]
        )
        nodes = {"front": ["e2b"], "store": ["store"], "server": ["server-0", "server-1"]}
        node = random.choice(nodes.get(kind, [f"host-{it}" for it in range(3)]))
        with lock:
            if kind in busy:
                continue
            busy.add(kind)
        note(f"fault: {fault}", node=node, seconds=seconds)
        struck.append(times := {"fault": fault, "began": time.monotonic(), "ended": float("inf")})
        if fault == "drain":
            order("drain", node, "--deadline=12s", "--wait")
            order("drain", node, "--undo")
        elif kind == "store":
            order(
                "faults",
                *(["--outage"] if fault == "outage" else ["--error-rate=0.2", "--latency-ms=40"]),
            )
            time.sleep(seconds)
            order("faults", "--latency-ms=15")
        else:
            blow = fault.split("-")[1]
            order(blow, node)
            time.sleep(seconds)
            order("thaw" if blow == "freeze" else "restart", node)
        times["ended"] = time.monotonic()
        note("undone", node=node)
        busy.remove(kind)


def in_threads(*works: Callable[[], None]) -> None:
    threads = [threading.Thread(target=it) for it in works]
    for step in (threading.Thread.start, threading.Thread.join):
        list(map(step, threads))


with Scene() as scene:
    flags = ["--server-arg=--default-file-system=overlay"] * ("overlay" in sys.argv[5:])
    cluster = scene.up("--runtime=runc", "--e2b", *flags, servers=2, hosts=3, shards=2)
    first = Front.of(cluster)
    fronts, end, busy = [first, first.another()], time.monotonic() + SECONDS, set[str]()
    cluster.call("cluster", "faults", "--latency-ms=15")
    owners = [Owner(it, fronts, end) for it in range(OWNERS)]
    lanes = [lambda it=it: strike(first, it, end, busy) for it in range(2)]
    in_threads(*(it.play for it in owners), *lanes)
    for node in ("server-0", "server-1", "host-0", "host-1", "host-2", "e2b"):
        cluster.call("cluster", "kill", node)
        cluster.call("cluster", "restart", node, "--wipe")
    in_threads(*(it.reread for it in owners))
    note("kept: check" if cluster.run("check").code == 0 else "BROKEN: check")
    is_broken = any(it.startswith("BROKEN") for it in counts)
    for node in ("server-0", "server-1", "host-0", "host-1", "host-2", "e2b") * is_broken:
        Path(f"{OUT}.{node}.log").write_text(cluster.log(node))
for event, count in sorted(counts.items()):
    print(f"{count:7} {event}")
for group in ("call", "failed", "fault"):
    print(group, sum(count for event, count in counts.items() if event.startswith(group)))
sys.exit(is_broken)
