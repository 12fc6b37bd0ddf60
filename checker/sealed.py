"""The scene in which a sealed lease is ended at the very moment that somebody hears of a sync.

Two sessions count on a host of the scene's own. Each tells its steps on one way out, and the first
one's listener strikes the host. Another host then takes both over, and must have every step that
was heard, before or after the blow. The sessions, or their forks, go on in the next round.
"""

import os
import signal
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from random import Random
from threading import Event

import forklog

from . import counter
from .client import PATIENCE_SECONDS, Refused, fresh_key
from .containers import SHELL
from .faults import Faults
from .images import sums
from .record import Answer, Broken, Compared, Fault, Leased, Recovered, Told
from .sessions import Sessions
from .shortages import fill_disk
from .ways_out import ENDINGS, WAYS, Teller

OWN_FILE_SYSTEM = "the file system is the one asked for"
SAME_INSIDE = "a container shows the saved files"
KILL, FREEZE, TAKEOVER, FULL_DISK = "kill", "freeze", "takeover", "full disk"
"""After all but the first the old holder lives on, and must tell nothing that the new one lacks."""

_ZOMBIE_SECONDS = 1
_FULL_SECONDS = 3
_BYSTANDER = "while :; do echo $$ > /other; sync /other; sleep 0.02; done"


def strike(faults: Faults, host: str, blow: str, pid: int) -> None:
    if blow == FULL_DISK:
        fill_disk(faults, host)
    elif blow != TAKEOVER:
        os.kill(pid, signal.SIGKILL if blow == KILL else signal.SIGSTOP)


@contextmanager
def struck(
    sessions: Sessions, faults: Faults, blow: str, pid: int, has_struck: bool, wipes: bool
) -> Iterator[None]:
    """Brings the host back once the block has ended, and gives a zombie time to speak."""
    host, began = sessions.host, time.monotonic()
    try:
        yield
    finally:
        if blow == KILL:
            faults.restart(host, *["--wipe"] * wipes)
        elif blow == FULL_DISK:
            fill_disk(faults, host).unlink()
        else:
            os.kill(pid, signal.SIGCONT)
            time.sleep(_ZOMBIE_SECONDS)
        seconds = time.monotonic() - began
        sessions.record(Fault(f"host: {blow}", [host], seconds, has_struck, began))


@dataclass
class _Count:
    """A session, and what is known of its steps."""

    session: str
    saved: int = 0
    lease: str = ""
    way: str = ""
    heard: list[int] = field(default_factory=list)


class Sealed:
    def __init__(
        self, sessions: Sessions, random: Random, faults: Faults, calm: str, root: str
    ) -> None:
        """`root` is a sealed session of the counter's image. Nothing breaks the host `calm`."""
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._record = sessions.record
        self._random = random
        self._faults = faults
        self._calm = calm
        self._root = root
        self._file_system = self._client.ok("show", root)["limits"].get("file_system") or "fuse"
        self._counts = [_Count(self._fork(root)) for _ in range(2)]

    def play(self, way: str, blow: str) -> bool | None:
        """Says whether `way` told of a step that was lost, or `None` if it told of none at all."""
        host, first, is_over = self._sessions.host, self._counts[0], Event()
        for count, name in zip(self._counts, [way, self._random.choice(list(WAYS))], strict=True):
            count.way, count.heard = name, []
        with (
            closing(forklog.Client(timeout=PATIENCE_SECONDS)) as sdk,
            ThreadPoolExecutor(2 * len(self._counts)) as pool,
        ):
            tellers = list(pool.map(lambda it: self._prepare(sdk, it, is_over), self._counts))
            pid, has_struck = self._faults.running([host])[host], Event()
            wanted = self._random.choice([1, 2, 5])

            def on_news() -> None:
                if len(first.heard) == wanted:
                    strike(self._faults, host, blow, pid)
                    has_struck.set()

            listeners = [pool.submit(self._listen, first, tellers[0], on_news)]
            listeners.append(pool.submit(self._listen, self._counts[1], tellers[1], lambda: None))
            listeners[0].add_done_callback(lambda _: has_struck.set())
            try:
                has_struck.wait(PATIENCE_SECONDS)
                if blow == FULL_DISK:
                    wait(listeners, _FULL_SECONDS)
                has_hit = len(first.heard) >= wanted
                wipes = blow == KILL and self._random.choice([False, True])
                with struck(self._sessions, self._faults, blow, pid, has_hit, wipes):
                    mounts = list(pool.map(self._take_over, self._counts))
            finally:
                is_over.set()
            list(pool.map(lambda *it: self._read(sdk, *it), self._counts, mounts))
        for count in (count for count in self._counts if count.heard):
            self._record(Told(count.lease, count.way, count.heard[-1]))
        return first.saved < first.heard[-1] if first.heard else None

    def _fork(self, session: str) -> str:
        return str(self._sessions.fork(session)["children"][0])

    def _resume(self, session: str, host: str, *flags: str) -> Answer:
        began = time.monotonic()
        mount = self._client.ok("resume", session, "--host", host, *flags, key=fresh_key())
        self._record(
            Leased(session, mount["lease"], mount["epoch"], mount["position"], host, began)
        )
        return mount

    def _prepare(self, sdk: forklog.Client, count: _Count, is_over: Event) -> Teller:
        if self._random.random() < 0.3:
            count.session = self._fork(count.session)
        count.lease = self._resume(count.session, self._sessions.host)["lease"]
        # An earlier round's marks may name steps that this one has yet to take.
        script = "rm -rf /told*; awk '$2 == \"/\" { print $3 }' /proc/mounts"
        with suppress(forklog.Interrupted):
            kind = sdk.exec(count.lease, *SHELL, script, no_services=True).stdout.decode().strip()
            expected, found = (
                {"/": [self._file_system]},
                {"/": ["fuse" if kind.startswith("fuse") else kind]},
            )
            self._record(Compared(OWN_FILE_SYSTEM, count.lease, expected, found))
            # Another program's syncs make the gate take turns.
            if self._random.random() < 0.3:
                sdk.start(count.lease, *SHELL, _BYSTANDER, no_services=True)
        sync = self._random.choice(counter.SYNCS)
        return Teller(self._client.binary, sdk, count.lease, count.saved, sync, is_over)

    def _listen(self, count: _Count, teller: Teller, on_news: Callable[[], None]) -> None:
        try:
            for step in WAYS[count.way](teller):
                if step > max(count.heard[-1:], default=teller.saved):
                    count.heard.append(step)
                    on_news()
        except (forklog.Internal, forklog.Corrupt, forklog.Invalid, forklog.NotFound) as error:
            self._record(Broken(f"{count.way} under {count.lease}: {error!r}"))
        except ENDINGS:
            pass
        except Exception:
            self._record(Broken(f"{count.way} under {count.lease}: {traceback.format_exc()}"))

    def _take_over(self, count: _Count) -> Answer:
        return self._resume(count.session, self._calm, "--takeover")

    def _read(self, sdk: forklog.Client, count: _Count, mount: Answer) -> None:
        at = f"{count.session}@{mount['position']}"
        with self._sessions.exported(at) as (path, _):
            files = counter.in_directory(path)
        steps = counter.steps_in(files)
        self._record(Recovered(count.lease, at, count.saved, steps, sums(files)))
        with suppress(forklog.Interrupted):
            inside = sdk.exec(mount["lease"], *SHELL, f"tar cC /{counter.TOP} .")
            self._record(
                Compared(SAME_INSIDE, at, sums(files), sums(counter.in_archive(inside.stdout)))
            )
        self._client.ok("pause", mount["lease"])
        if steps is None:
            raise Refused(f"{at} is no state of the counter")
        count.saved = steps
