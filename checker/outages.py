"""The scene in which the store or every server is away for longer than time limits and terms are.

Commands wait for a file, which appears only once the outage has begun. So each does its work while
nobody can serve it, and ends while nobody can hear of it.
"""

import hashlib
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing
from itertools import cycle
from pathlib import Path
from random import Random

import forklog

from .client import PATIENCE_SECONDS, Refused
from .containers import by_command, by_sdk, import_image
from .faults import Faults
from .holder import Holder
from .record import Answer, Compared
from .sessions import Sessions

NO_TIME_LIMIT = "an outage is no time limit"
LIMIT_RETURNS = "a time limit returns"
LIVING_CLIENT = "an outage expires no client"
UNREAD_OUTPUT = "unread output survives"

_OUTAGE_SECONDS = 10
_LIMIT_SECONDS = 7
_TERM_SECONDS = 6
_TERMED_MOUNTS = 150
"""More than a client has connections."""
_PRINTERS = 50
_PRINTED_BYTES = 400_000
_FLOOD_BYTES = 3_000_000
"""More than a host buffers for one command, so this one has to wait for its caller."""
_WAIT = ": >/waiting-$$; until [ -e /go ]; do /busybox sleep 0.2; done; "
_SAVE = "echo $$ >/saved && /busybox sync /saved"


def _summed(outcome: Answer, output: bytes) -> list[object]:
    if "error" in outcome:
        return [outcome["error"], outcome["message"]]
    # Only the commands print these, and the command line's own notes have none.
    return [outcome["exit"], output.count(0)]


class Outages:
    def __init__(self, sessions: Sessions, random: Random, faults: Faults) -> None:
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._random = random
        self._faults = faults
        self._kinds = cycle(["servers", random.choice(["store", "frozen store"])])

    def play(self) -> None:
        sessions = self._sessions
        sessions.discard_private()
        cold = self._random.randbytes(4_000_000)
        parent = sessions.create(import_image(self._client, {"cold": cold}), sessions.private)
        limited, printing = sessions.spawn(parent, 2)
        with closing(forklog.Client(timeout=PATIENCE_SECONDS)) as sdk:
            self._run_out_of_time(sdk, limited)
            termed = sdk.spawn(parent, _TERMED_MOUNTS, ttl=_TERM_SECONDS, hosts=[sessions.host])
            kind = next(self._kinds)
            self._run_through(kind, sdk, limited, printing, hashlib.md5(cold).hexdigest())
            # A term that ran out is acted on as soon as the servers can.
            time.sleep(_TERM_SECONDS / 2)
            with ThreadPoolExecutor(16) as pool:
                kept = {it.lease: [_is_held(sdk, it.lease)] for it in termed}
                list(pool.map(lambda it: sdk.delete(it.session, force=True), termed))
        sessions.record(Compared(LIVING_CLIENT, kind, {lease: [True] for lease in kept}, kept))

    def _exec(
        self, sdk: forklog.Client, holder: Holder, script: str, limit: float | None = None
    ) -> list[object]:
        if self._random.random() < 0.5:
            return _summed(*by_sdk(sdk, holder.lease, script, time_limit=limit))
        flags = [f"--timeout={PATIENCE_SECONDS}", *([f"--time-limit={limit}"] if limit else [])]
        return _summed(*by_command(self._client.binary, holder.lease, script, *flags))

    def _run_out_of_time(self, sdk: forklog.Client, holder: Holder) -> None:
        """Waiting for a healthy store is the command's own time."""
        script = f"for i in $(/busybox seq 100000); do {_SAVE}; done"
        found = {"outcome": self._exec(sdk, holder, script, 1)[:1]}
        self._sessions.record(Compared(LIMIT_RETURNS, script, {"outcome": ["timed_out"]}, found))

    def _outage(self, kind: str) -> AbstractContextManager[None]:
        if kind == "servers":
            return self._faults.stopped("all servers", "kill", self._faults.servers)
        return self._faults.stopped("store", "kill" if kind == "store" else "freeze", ["store"])

    def _run_through(
        self, kind: str, sdk: forklog.Client, limited: Holder, printing: Holder, digest: str
    ) -> None:
        quick = {
            f"/busybox md5sum /cold | /busybox grep -q {digest}": 0,
            _SAVE: 0,
            f"/busybox head -c {_FLOOD_BYTES} /dev/zero": _FLOOD_BYTES,
        }
        printer = f"{_WAIT}/busybox head -c {_PRINTED_BYTES} /dev/zero; exit 3"
        with ThreadPoolExecutor(_PRINTERS + len(quick) + 1) as pool:
            printers = [pool.submit(self._exec, sdk, printing, printer) for _ in range(_PRINTERS)]
            try:
                _await_commands(printing, _PRINTERS)
                running = {
                    script: pool.submit(self._exec, sdk, limited, _WAIT + script, _LIMIT_SECONDS)
                    for script in (*quick, "/busybox sleep 1000")
                }
                _await_commands(limited, len(running))
                with self._outage(kind):
                    _release(limited, printing)
                    time.sleep(_OUTAGE_SECONDS)
            finally:
                _release(limited, printing)
        for script, run in running.items():
            promise = NO_TIME_LIMIT if script in quick else LIMIT_RETURNS
            expected: list[object] = [0, quick[script]] if script in quick else ["timed_out"]
            found = run.result() if script in quick else run.result()[:1]
            self._sessions.record(Compared(promise, kind, {script: expected}, {script: found}))
        heard = {str(at): run.result() for at, run in enumerate(printers)}
        whole = {at: [3, _PRINTED_BYTES] for at in heard}
        self._sessions.record(Compared(UNREAD_OUTPUT, kind, whole, heard))


def _is_held(sdk: forklog.Client, lease: str) -> bool:
    try:
        sdk.renew(lease)
    except forklog.Fenced:
        return False
    return True


def _await_commands(holder: Holder, count: int) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while len(list(Path(holder.path).glob("waiting-*"))) < count:
        if time.monotonic() > deadline:
            raise Refused(f"the commands under {holder.lease} did not start")
        time.sleep(0.05)


def _release(*holders: Holder) -> None:
    for holder in holders:
        Path(holder.path, "go").touch()
