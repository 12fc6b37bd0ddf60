"""The scene in which a shard's leader and a host are cut off together, and their lease moves.

Neither can learn that it has been replaced, and a trainer that still reaches them asks them in each
way. The record has the answers, and `fenced` must stay final.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from random import Random

from .client import PATIENCE_SECONDS, Refused, fresh_key
from .containers import by_command, import_image
from .faults import Faults
from .holder import Holder
from .record import Ran, Stranded
from .remote import OWN_RESULT
from .sessions import Sessions

_ASKING_SECONDS = 3
_LOOK = "/busybox test $(/busybox cat /file) = new"


class Partitions:
    def __init__(self, sessions: Sessions, random: Random, faults: Faults, elsewhere: str) -> None:
        """The host of `sessions` is cut off, and its lease moves to the host `elsewhere`."""
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._random = random
        self._faults = faults
        self._elsewhere = elsewhere
        self._base: str | None = None
        self._freezes = random.random() < 0.5

    def play(self) -> None:
        sessions, client = self._sessions, self._client
        sessions.discard_private()
        self._base = self._base or import_image(client, {"file": b"old"})
        holder = sessions.mount(sessions.create(self._base, sessions.private))
        # With its container running and its files read, the host needs nothing from the store.
        self._exec(holder, _LOOK.replace("new", "old"))
        holder.save(self._random, "sync")
        status = client.ok("cluster", "status")
        shard = int(holder.session.split("-")[1])
        [leader] = [it["leader"] for it in status["shards"] if it["shard"] == shard]
        urls = {it["name"]: it["address"] for it in status["nodes"] if "server" in it["name"]}
        if leader is None:
            raise Refused(f"shard {shard} has no leader")
        there, here = self._through(urls.pop(leader)), self._through(",".join(urls.values()))
        # Nodes that run may notice that something is wrong, and frozen ones wake with no idea.
        self._freezes = not self._freezes
        with self._faults.cut_off(leader, sessions.host), ExitStack() as frozen:
            if self._freezes:
                frozen.enter_context(self._faults.stopped("server", "freeze", [leader]))
                frozen.enter_context(self._faults.stopped("host", "freeze", [sessions.host]))
            successor = sessions.on(self._elsewhere).mount(holder.session, "--takeover", *here)
            sessions.put(successor.lease, "file", b"new", *here)
            if client.insist("sync", holder.lease, *here).error != "fenced":
                raise Refused(f"{holder.lease} was not fenced")
            frozen.close()
            began = time.monotonic()
            self._ask(holder, there, _ASKING_SECONDS)
            sessions.record(Stranded(holder.lease, began))
        self._ask(holder, there, PATIENCE_SECONDS)
        successor.pause()

    def _through(self, urls: str) -> list[str]:
        return [f"--url={urls}", f"--token-file={self._faults.cluster / 'token'}"]

    def _ask(self, holder: Holder, through: list[str], seconds: float) -> None:
        with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as pool:
            Path(directory, "late").touch()
            calls = [["sync"], ["renew"], ["get", "file", f"{directory}/got"]]
            calls.append(["put", f"{directory}/late", "late", f"--key={fresh_key()}"])
            attempt = self._client.attempt
            asked = [
                pool.submit(attempt, name, holder.lease, *words, *through, timeout=seconds)
                for name, *words in calls
            ]
            self._exec(holder, _LOOK, f"--timeout={seconds}", *through)
            for call in asked:
                call.result()

    def _exec(self, holder: Holder, script: str, *flags: str) -> None:
        began = time.monotonic()
        outcome, _ = by_command(self._client.binary, holder.lease, script, *flags)
        self._sessions.record(Ran(OWN_RESULT, holder.lease, script, {"exit": 0}, outcome, began))
