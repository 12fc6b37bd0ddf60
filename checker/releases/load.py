"""Workers write, fork and merge without a break while their cluster is upgraded."""

import hashlib
import os
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random
from threading import Event

from ..client import HUNG_SECONDS, fresh_key
from ..containers import SHELL
from ..images import write_image
from ..record import Answer
from .site import Deployed, Failed, Site

WORKERS = 12
ROUNDS = 3
"""Each worker ends at least this many before the upgrade, and again after it."""
_WRITES = 20


class Worker:
    def __init__(self, site: Site, random: Random, *, uses_commands: bool) -> None:
        self._site, self._random, self._uses_commands = site, random, uses_commands
        self._session = site.call("create", "image")["session"]
        self._confirmed: dict[str, dict[str, str]] = {self._session: {}}
        """For each session, the hash of each file whose save was confirmed."""
        self._merges: list[tuple[tuple[object, ...], int]] = []
        self.counts: Counter[str] = Counter()

    def work(self, is_over: Event) -> None:
        while not is_over.is_set():
            self._write(self._session)
            inherited = dict(self._confirmed[self._session])
            [child] = self._insist("fork", self._session)[1]["children"]
            self._confirmed[child] = inherited
            self._write(child)
            words, merged = self._insist("merge", child, "--into", self._session)
            self._merges.append((words, merged["position"]))
            self._confirmed[self._session] = dict(self._confirmed[child])
            self.counts["rounds"] += 1

    def audit(self) -> None:
        for session, files in self._confirmed.items():
            mount = self._site.call("resume", session, "--host", "any")
            for name, wanted in files.items():
                assert _hash(Path(mount["path"], name).read_bytes()) == wanted, (session, name)
            self._site.call("pause", mount["lease"])
            self.counts["files compared"] += len(files)
        newest = self._site.call("show", self._session)["position"]
        for words, position in self._merges:
            assert self._site.call(*words)["position"] == position, words
        assert self._site.call("show", self._session)["position"] == newest

    def _write(self, session: str) -> None:
        mount = self._insist("resume", session, "--host", "any")[1]
        write = self._write_by_command if self._uses_commands else self._write_in_mount
        try:
            for _ in range(_WRITES):
                name = f"f{self._random.getrandbits(64)}"
                self._confirmed[session][name] = write(mount, name)
                self.counts["writes confirmed"] += 1
        except (OSError, Failed):
            self.counts["writes cut short"] += 1
        # If the drain has ended the lease, it has left the session free.
        with suppress(Failed):
            self._site.call("pause", mount["lease"], timeout=30)

    def _write_in_mount(self, mount: Answer, name: str) -> str:
        data = self._random.randbytes(self._random.choice([10, 3000, 3000, 150_000]))
        with Path(mount["path"], name).open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        return _hash(data)

    def _write_by_command(self, mount: Answer, name: str) -> str:
        count = self._random.randrange(1, 3000)
        self._site.call("exec", mount["lease"], "--", *SHELL, f"/busybox seq {count} > /{name}")
        self._site.call("sync", mount["lease"])
        return _hash("".join(f"{n + 1}\n" for n in range(count)).encode())

    def _insist(self, *words: object) -> tuple[tuple[object, ...], Answer]:
        """Repeats a call by its key until its outcome is known, and a refused one by a new key."""
        deadline, key = time.monotonic() + 3 * HUNG_SECONDS, fresh_key()
        while True:
            try:
                return (keyed := (*words, "--key", key)), self._site.call(*keyed, timeout=3)
            except Failed as failure:
                self.counts.update(["refusals", f"{words[0]} {failure.kind}"])
                if time.monotonic() > deadline:
                    raise
                key = key if failure.kind == "unavailable" else fresh_key()
                time.sleep(0.2)


def play(site: Deployed, random: Random) -> Counter[str]:
    write_image(
        site.home / "image", [{"busybox": Path(shutil.which("busybox") or "").read_bytes()}]
    )
    site.call("import", "--oci", "image", "--name", "image")
    workers = [
        Worker(site, Random(random.random()), uses_commands=n % 3 == 0) for n in range(WORKERS)
    ]
    is_over = Event()
    with ThreadPoolExecutor(WORKERS) as pool:
        working = [pool.submit(it.work, is_over) for it in workers]

        def await_more(what: str, count: int) -> None:
            goals = {it: it.counts[what] + count for it in workers}
            while any(it.counts[what] < goal for it, goal in goals.items()):
                for ended in filter(lambda it: it.done(), working):
                    ended.result()
                time.sleep(0.1)

        try:
            await_more("rounds", ROUNDS)
            site.upgrade(while_stopped=lambda: await_more("refusals", 1))
            await_more("rounds", ROUNDS)
        finally:
            is_over.set()
    for ended in working:
        ended.result()
    site.call("gc")
    site.restart_with_empty_caches()
    site.call("check")
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(Worker.audit, workers))
    counts = sum((it.counts for it in workers), Counter[str]())
    assert counts["writes cut short"], "the drain met no writer"
    return counts


def _hash(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()
