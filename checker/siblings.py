"""The scene in which siblings on one host run commands while their leases are ended under them.

Each sibling first puts its lease's name in every place that a daemon or a cache would use. Then it
runs commands whose exit code and output are known beforehand, until one is cut short.
"""

import asyncio
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from random import Random
from threading import Event

import forklog

from .client import HUNG_SECONDS, Refused
from .faults import Faults
from .holder import Holder
from .record import Answer, Ran
from .sessions import Sessions

OWN_EXIT = "an exit code is the command's"
APART = "siblings are kept apart"

_SIBLINGS = 6
_PLACES = "/tmp/mark /var/tmp/mark /dev/shm/mark ~/.cache/mark mark"
_MARK = f"""mkdir -p ~/.cache; for place in {_PLACES}; do echo $FORKLOG_LEASE >$place; done
busybox httpd -p 127.0.0.1:8000 -h . && echo serving"""
# The server forks for each request, and that child can outlast it, so processes are counted first.
_READ_MARKS = f"""cat /proc/[0-9]*/comm 2>/dev/null | grep -c busybox
cat {_PLACES}; busybox wget -q -Y off -O - http://127.0.0.1:8000/mark"""
# Each would fail in its own way if its files or its children were taken from it.
_WORK = (
    'for i in 1 2 3 4 5 6; do echo $i >file && [ "$(cat file)" = $i ] || exit 1; done',
    "sleep 0.1 & wait $! || exit 1",
    "echo data >file && sync file || exit 1",
    "mkdir -p a/b && sleep 0.05 && rm -r a || exit 1",
    "trap 'exit 1' TERM HUP INT; sleep 0.05; test -e mark || exit 1",
)
CODES = (0, 0, 0, 3, 124, 125, 137)


class Siblings:
    def __init__(self, sessions: Sessions, random: Random, faults: Faults | None = None) -> None:
        """With `faults` it also breaks the host of `sessions`, which nothing else may."""
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._random = random
        self._faults = faults
        self._base: str | None = None
        os.environ["FORKLOG_BIN"] = self._client.binary
        self._sdk = forklog.AsyncClient()

    def play(self) -> None:
        sessions, random = self._sessions, self._random
        sessions.discard_private()
        self._base = self._base or sessions.import_base(random, 8)
        holders = sessions.spawn(sessions.create(self._base, sessions.private), _SIBLINGS)
        over = Event()
        with ThreadPoolExecutor(2 * _SIBLINGS) as pool:
            self._check_apart(pool, holders)
            busy = [pool.submit(self._work, it, Random(random.random()), over) for it in holders]
            try:
                time.sleep(random.uniform(0, 0.2))
                self._disturb(pool, holders)
                # A host hears of a takeover only later.
                wait(busy, timeout=3)
            finally:
                over.set()
            for work in busy:
                work.result()

    def _check_apart(self, pool: ThreadPoolExecutor, holders: list[Holder]) -> None:
        def mark(holder: Holder) -> bool:
            return self._run(holder, APART, _MARK, 0, "serving\n", self._by_command)

        def read(holder: Holder) -> bool:
            own = f"{holder.lease}\n" * (len(_PLACES.split()) + 1)
            return self._run(holder, APART, _READ_MARKS, 0, f"1\n{own}", self._by_sdk)

        if not all([*pool.map(mark, holders)]) or not all([*pool.map(read, holders)]):
            raise Refused("a lease ended before its turn")

    def _disturb(self, pool: ThreadPoolExecutor, holders: list[Holder]) -> None:
        def pause(holder: Holder) -> None:
            with suppress(Refused):
                holder.pause()

        def take_over(holder: Holder) -> None:
            pause(self._sessions.mount(holder.session, "--takeover"))

        if self._faults:
            self._faults.break_host(self._random, self._sessions.host)
        ends = self._random.choices([pause, take_over], k=len(holders))
        for ending in [pool.submit(end, holder) for end, holder in zip(ends, holders, strict=True)]:
            ending.result()

    def _work(self, holder: Holder, random: Random, over: Event) -> None:
        while not over.is_set():
            code, way = random.choice(CODES), random.choice((self._by_command, self._by_sdk))
            script = f"{random.choice(_WORK)}; echo done; exit {code}"
            if not self._run(holder, OWN_EXIT, script, code, "done\n", way):
                return

    def _run(
        self,
        holder: Holder,
        promise: str,
        script: str,
        code: int,
        output: str,
        way: Callable[[Holder, str], Answer],
    ) -> bool:
        """Returns whether the command gave an exit code."""
        began = time.monotonic()
        outcome = way(holder, script)
        expected = {"exit": code, "output": output}
        self._sessions.record(Ran(promise, holder.lease, script, expected, outcome, began))
        return "exit" in outcome

    def _by_command(self, holder: Holder, script: str) -> Answer:
        with tempfile.TemporaryFile() as told, tempfile.TemporaryFile() as output:
            flag = f"--outcome-fd={told.fileno()}"
            done = subprocess.run(
                [self._client.binary, "enter", holder.path, flag, "--", "sh", "-c", script],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.DEVNULL,
                pass_fds=[told.fileno()],
                timeout=HUNG_SECONDS,
                check=False,
            )
            said = json.loads(os.pread(told.fileno(), 1 << 16, 0) or "{}")
            printed = os.pread(output.fileno(), 1 << 16, 0).decode(errors="replace")
        if said.get("exit") == done.returncode:
            return {"exit": done.returncode, "output": printed}
        kind = said.get("error", {}).get("kind")
        if kind == "fenced" and done.returncode != 125:
            kind = f"fenced, with exit code {done.returncode}"
        return {"error": kind, "message": str(said)}

    def _by_sdk(self, holder: Holder, script: str) -> Answer:
        resumed = forklog.models.Resumed(**holder.mount)
        workspace = forklog.AsyncWorkspace(self._sdk, resumed, None, "wait")
        try:
            done = asyncio.run(workspace.run("sh", "-c", script))
        except forklog.ForklogError as error:
            return {"error": error.kind, "message": str(error)}
        return {"exit": done.returncode, "output": done.stdout.decode(errors="replace")}
