"""The scene in which bases are made of other bases' data, and those are deleted and collected.

A cache can hide that the store has lost something. So a few bases stay, each with a session by
which the audit finds it and reads it again once every node has been wiped.
"""

import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random

from .client import Refused, fresh_key
from .images import Layer, flattened, read_files, sums, write_files, write_image
from .record import Compared, Made, Read
from .registry import Registry
from .sessions import Sessions

COMMITTED = "a commit outlives its source"
SHARED_FILES = "an import outlives its source"
SHARED_LAYERS = "an image outlives its source"
PULLED = "a pull gives the tag's image"

_NAMES = [f"file-{number}" for number in range(12)]
_SIZES = (10, 3_000, 40_000, 150_000)
_KEPT = 12


def witnesses(sessions: Sessions) -> Sessions:
    return sessions.apart("witnesses")


def read_base(sessions: Sessions, base: str) -> None:
    with sessions.exported(base) as (path, _):
        sessions.record(Read(base, sums(read_files(path))))


class Bases:
    def __init__(self, sessions: Sessions, random: Random, registry: Registry) -> None:
        self._registry = registry
        self._sessions = sessions.unmodelled()
        self._witnesses = witnesses(sessions)
        self._client = sessions.client
        self._random = random
        self._layers: dict[str, list[Layer]] = {}
        self._doomed: set[str] = set()

    def play(self) -> None:
        random = self._random
        self._sessions.discard_private()
        if not self._layers:
            self._import([self._layer(12)], SHARED_FILES)
        images = [partial(self._share_layers, promise) for promise in (SHARED_LAYERS, PULLED)]
        ways: list[Callable[[str], str]] = [self._commit, self._share_files, *images]
        for derive in random.sample(ways, len(ways)):
            base = derive(random.choice(list(self._layers)[-2:]))
            self._collect()
            read_base(self._sessions, base)
            self._witnesses.create(base, f"base={base}")
        self._read_mounted(random.choice(list(self._layers)))
        while len(self._layers) > _KEPT:
            self._discard(random.choice(list(self._layers)))

    def _layer(self, count: int) -> Layer:
        random = self._random
        names = random.sample(_NAMES, count)
        return {name: random.randbytes(random.choice(_SIZES)) for name in names}

    def _keep(self, base: str, layers: list[Layer], promise: str) -> str:
        self._sessions.record(Made(promise, base, sums(flattened(layers))))
        self._layers[base] = layers
        return base

    def _import(self, layers: list[Layer], promise: str, *flags: str) -> str:
        with tempfile.TemporaryDirectory() as path:
            if promise == PULLED:
                base = self._pull(layers)
            elif promise == SHARED_LAYERS:
                write_image(Path(path), layers)
                base = self._sessions.twice("import", "--oci", path)["base"]
            else:
                write_files(Path(path), flattened(layers))
                base = self._sessions.twice("import", path, *flags)["base"]
        return self._keep(base, layers, promise)

    def _pull(self, layers: list[Layer]) -> str:
        """Moves the tag, and has several callers pull it at once."""
        reference = self._registry.push(layers)
        with ThreadPoolExecutor() as pool:
            pulls = [pool.submit(self._client.ok, "pull", reference) for _ in range(3)]
        bases: list[str] = [pull.result()["base"] for pull in pulls]
        same = {"bases": bases[:1] * len(bases)}
        self._sessions.record(Compared(PULLED, reference, same, {"bases": bases}))
        return bases[0]

    def _share_files(self, source: str) -> str:
        flags = self._random.choice([[], [], ["--from", source]])
        layers = [*self._layers[source][:2], self._layer(self._random.choice([0, 1, 5]))]
        return self._replace(source, layers, SHARED_FILES, *flags)

    def _share_layers(self, promise: str, source: str) -> str:
        lower = self._layers[source][:2]
        first = self._import([*lower, self._layer(4)], promise)
        upper = self._layer(3) | {self._random.choice(_NAMES): None}
        return self._replace(first, [*lower, upper], promise)

    def _replace(self, source: str, layers: list[Layer], promise: str, *flags: str) -> str:
        """Imports much the same as `source`, which goes during the import or after it."""
        with ThreadPoolExecutor() as pool:
            importing = pool.submit(self._import, layers, promise, *flags)
            if flags or self._random.random() < 0.5:
                importing.result()
            self._discard(source)
            self._collect()
            return importing.result()

    def _commit(self, source: str) -> str:
        sessions, changes = self._sessions, self._layer(3)
        layers = [*self._layers[source], changes]
        holder = sessions.mount(sessions.create(source, sessions.private))
        for name, data in flattened([changes]).items():
            sessions.put(holder.lease, name, data)
        base: str = sessions.twice("commit", holder.session, "--name", fresh_key())["base"]
        self._doomed.add(base)
        # If the lease is still this one, then the commit has its unsaved writes.
        holder.save(self._random, "sync")
        self._doomed.remove(base)
        self._keep(base, layers, COMMITTED)
        sessions.put(holder.lease, next(iter(changes)), b"later")
        sessions.trim(holder.session, holder.pause())
        sessions.delete(holder.session)
        self._discard(source)
        return base

    def _discard(self, base: str) -> None:
        del self._layers[base]
        self._doomed.add(base)

    def _collect(self) -> None:
        for base in sorted(self._doomed):
            for about in self._witnesses.find(f"base={base}"):
                self._witnesses.delete(about["session"])
            if self._client.insist("delete", base).error in (None, "not_found"):
                self._doomed.remove(base)
        self._client.attempt("gc", timeout=3)

    def _read_mounted(self, base: str) -> None:
        sessions, names = self._sessions, flattened(self._layers[base])
        with suppress(Refused):
            holder = sessions.mount(sessions.create(base, sessions.private))
            files = {name: sessions.get(holder.lease, name) for name in names}
            sessions.record(Read(base, sums(files)))
            holder.pause()
