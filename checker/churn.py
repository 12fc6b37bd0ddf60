"""The scene in which a program makes random calls on an overlay while its host is struck.

The same calls are then made in a plain directory. They must have been answered alike, each saved
position must be what some prefix of them leaves, and the last must have all that was heard of. The
session, or a fork of it, goes on in the next round.
"""

import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from random import Random
from threading import Event

import forklog

from .client import PATIENCE_SECONDS, Refused, fresh_key
from .containers import SHELL
from .exec_twin.image import describe
from .faults import Faults
from .record import Answer, Compared, Leased, Recovered, Told
from .sealed import FULL_DISK, OWN_FILE_SYSTEM, strike, struck
from .sessions import Sessions
from .ways_out import ENDINGS

WAY = "a random program"
SAME_ANSWERS = "calls answer as on a plain disk"
ONE_INSTANT = "every save is one instant"
PAUSE_KEEPS_ALL = "a pause saves every call"
PAUSE = "pause"

_CALLS = 4000
"""The most in a round. The program takes about 3 s for them."""
_ROUNDS = 12
"""How many a line of forks lasts. Its tree would otherwise grow without bound."""
_EARLIER_POSITIONS = 4
_FULL_SECONDS = 2
_PREPARE = "mkdir -p /work/tree; touch /work/count; awk '$2 == \"/\" { print $3 }' /proc/mounts"
_EVICTOR = "truncate -s 100M /hole; while :; do cat /hole > /dev/null; sleep 0.1; done"
"""It fills the container's memory with clean pages, which push out the program's own."""


class _Replay:
    """The program's calls in a plain directory."""

    def __init__(self, process: subprocess.Popen[bytes], seed: int, tree: Path) -> None:
        self._process, self._seed, self._tree = process, seed, tree
        self.lines: list[str] = []

    def reach(self, exported: Path) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
        """Goes on to the state that `exported` claims to be, and describes both."""
        seed, count = map(int, _text(exported / "work/count").split() or (0, 0))
        found, count = _described(exported / "work/tree"), count if seed == self._seed else 0
        # The save may have come between a call and the note of it.
        for calls in (count, count + 1):
            assert self._process.stdin and self._process.stdout
            while len(self.lines) < calls:
                self._process.stdin.write(b".")
                self._process.stdin.flush()
                self.lines.append(self._process.stdout.readline().decode().strip())
            if (expected := _described(self._tree)) == found:
                break
        return expected, found


def _text(path: Path) -> str:
    return path.read_text() if path.exists() else ""


def _described(tree: Path) -> dict[str, list[str]]:
    return {path: [it] for path, it in describe(tree).items()} if tree.exists() else {}


class Churn:
    def __init__(
        self, sessions: Sessions, random: Random, faults: Faults, root: str, program: Path
    ) -> None:
        """`root` is a session of an image that has `program` as `/churn`."""
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._record = sessions.record
        self._random = random
        self._faults = faults
        self._root = root
        self._program = program
        self._tree = program.with_name(f"plain-{sessions.host}")
        self._rounds = 0

    def play(self, blow: str, calm: str) -> None:
        """Nothing breaks the host `calm`."""
        if self._rounds % _ROUNDS == 0:
            shutil.rmtree(self._tree, ignore_errors=True)
            self._tree.mkdir()
            self._session = self._root
        if self._session == self._root or self._random.random() < 0.5:
            self._session = self._sessions.fork(self._session)["children"][0]
        self._rounds += 1
        seed, heard = self._random.randrange(1, 1 << 30), list[str]()
        mount = self._resume(self._sessions.host)
        with (
            closing(forklog.Client(timeout=PATIENCE_SECONDS)) as sdk,
            ThreadPoolExecutor(1) as pool,
        ):
            is_due, wanted = Event(), self._random.randint(1, 30) if blow != PAUSE else _CALLS
            pid = self._faults.running([self._sessions.host])[self._sessions.host]

            def listen() -> bool:
                try:
                    for line in self._run(sdk, mount["lease"], seed):
                        heard.append(line)
                        if len(heard) == wanted:
                            strike(self._faults, self._sessions.host, blow, pid)
                            is_due.set()
                except (forklog.Internal, forklog.Corrupt, forklog.Invalid, forklog.NotFound):
                    raise
                except ENDINGS:
                    return False
                finally:
                    is_due.set()
                return True

            listener = pool.submit(listen)
            is_due.wait()
            if blow == PAUSE:
                is_paused = self._client.insist("pause", mount["lease"]).exit == 0
                taken = self._resume(calm, "--takeover")
            else:
                wait([listener], _FULL_SECONDS if blow == FULL_DISK else 0)
                has_hit, wipes = len(heard) >= wanted, self._random.random() < 0.5
                with struck(self._sessions, self._faults, blow, pid, has_hit, wipes):
                    taken, is_paused = self._resume(calm, "--takeover"), False
            self._client.insist("pause", taken["lease"])
            has_ended = listener.result()
        self._judge(mount, taken["position"], seed, heard, has_ended and is_paused)

    def _resume(self, host: str, *flags: str) -> Answer:
        began, session = time.monotonic(), self._session
        mount = self._client.ok("resume", session, "--host", host, *flags, key=fresh_key())
        self._record(
            Leased(session, mount["lease"], mount["epoch"], mount["position"], host, began)
        )
        return mount

    def _run(self, sdk: forklog.Client, lease: str, seed: int) -> Iterator[str]:
        """The lines that the program prints, and then a last one if it fails."""
        kind = sdk.exec(lease, *SHELL, _PREPARE).stdout.decode().split()
        self._record(Compared(OWN_FILE_SYSTEM, lease, {"/": ["overlay"]}, {"/": kind}))
        if self._random.random() < 0.5:
            sdk.start(lease, *SHELL, _EVICTOR)
        script, rest = f"cd /work/tree; /churn {seed} {_CALLS} 2>&1 || echo failed with $?", b""
        for piece in sdk.start(lease, *SHELL, script):
            *lines, rest = (rest + piece.stdout).split(b"\n")
            yield from (line.decode() for line in lines)

    @contextmanager
    def _replay(self, seed: int) -> Iterator[_Replay]:
        words, pipe = [str(self._program), str(seed)], subprocess.PIPE
        with subprocess.Popen(words, cwd=self._tree, stdin=pipe, stdout=pipe) as process:
            yield _Replay(process, seed, self._tree)

    def _judge(self, mount: Answer, last: int, seed: int, heard: list[str], is_whole: bool) -> None:
        lease, earlier = mount["lease"], range(mount["position"] + 1, last)
        chosen = self._random.sample(earlier, min(len(earlier), _EARLIER_POSITIONS))
        with self._replay(seed) as replay:
            for position in [*sorted(chosen), last]:
                at = f"{self._session}@{position}"
                with self._sessions.exported(at, "--privileged") as (path, _):
                    expected, found = replay.reach(path)
                self._record(Compared(ONE_INSTANT, f"{at}, seed {seed}", expected, found))
                if expected != found:
                    raise Refused(f"{at} is no state of the program")
        calls, lines = len(replay.lines), {it.split()[0]: [it] for it in replay.lines}
        self._record(Recovered(lease, at, 0, calls, {}))
        told = {it.split()[0]: [it] for it in heard}
        self._record(Compared(SAME_ANSWERS, lease, {it: lines.get(it, []) for it in told}, told))
        with suppress(ValueError):
            self._record(Told(lease, WAY, max(map(int, told))))
        if is_whole:
            self._record(Compared(PAUSE_KEEPS_ALL, lease, {"calls": [_CALLS]}, {"calls": [calls]}))
