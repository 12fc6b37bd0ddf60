"""An earlier release writes a rich store. The new one must show the same, and carry on in it."""

import shutil
import subprocess
from collections import Counter
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from random import Random

from ..containers import SHELL
from ..images import write_image
from ..record import Answer
from .site import HOSTS, Site
from .trees import Listing, contents, edit, listing, with_large_numbers_of, write_odd_files

GENERATIONS = 200
_ADDED = (b"old-", b"new-", b"generation-")
"""The names that forks add, which nothing else changes."""
_COMMIT = "git init -q --template=; git add lines; git -c user.name=A -c user.email=a commit -qm1"
_SUMS = "cd /odd; /busybox find . -type f -exec /busybox sha256sum {} + | /busybox sort"


class Store:
    def __init__(self, site: Site, random: Random) -> None:
        self._site, self._random, self._call = site, random, site.call
        self._states_of_0_1: set[str] = set()
        self._states: dict[str, Listing] = {}
        """By `SESSION@POSITION`, what a mount showed when that position was the newest."""
        self._keyed: list[tuple[tuple[object, ...], Answer]] = []
        self._unmerged: list[tuple[str, str]] = []
        self._image: str | None = None
        self.counts: Counter[str] = Counter()

    def play(self) -> None:
        self._write("old")
        # Only 0.1 had no `enter`.
        if not self._site.has("enter"):
            self._states_of_0_1 = set(self._states)
        self._site.upgrade()
        self._compare()
        self._repeat_keys()
        self._carry_on()
        self._write("new")
        self._collect()
        self._site.restart_with_empty_caches()
        self._compare()

    def _write(self, era: str) -> None:
        tree = self._site.home / era
        write_odd_files(tree, self._random)
        subprocess.run(["sh", "-ec", _COMMIT], cwd=tree, check=True)
        self._with_key("import", tree, "--name", era, "--refresh-git-index")
        (tree / "later").write_text(era)
        self._with_key("import", tree, "--name", f"{era}-later", "--from", era)
        trunk = self._with_key("create", era, "--label", f"era={era}")["session"]
        other = self._with_key("create", f"{era}-later")["session"]
        self._look(other)
        # The first import has refreshed git's index, and came before `later`.
        differing = dict.fromkeys([b".git/index", b".git/config", b"later"])
        source, imported = (contents(it) | differing for it in (listing(tree), self._look(trunk)))
        _require_same(era, source, imported)
        self._write_history(trunk)
        self._write_merges(trunk, era)
        self._write_generations(trunk)
        if self._site.has("commit"):
            self._with_key("commit", trunk, "--name", f"{era}-committed")
            self._look(self._call("create", f"{era}-committed")["session"])
        if self._site.has("exec"):
            self._write_image(era)
        self._collect()
        # These leave work for the next collection, and records that no checkpoint has.
        self._delete(other)
        self._write_history(trunk)

    def _write_history(self, session: str) -> None:
        positions = []
        with self._mounted(session) as top:
            write_odd_files(top / f"made-{self._random.getrandbits(32)}", self._random)
            for step in range(40):
                edit(top, self._random)
                position = self._call("sync", top)["position"]
                if step % 10 == 0:
                    positions.append(position)
                    self._states[f"{session}@{position}"] = listing(top)
        self._call("fork", f"{session}@{positions[0]}")
        if self._call("show", session)["oldest"] == 0:
            self._trim(session, positions[1])

    def _write_merges(self, trunk: str, era: str) -> None:
        children = self._with_key("fork", trunk, "-n", 6)["children"]
        for number, child in enumerate(children):
            with self._mounted(child) as top:
                (top / f"{era}-{number}").write_bytes(self._random.randbytes(10**number))
        left, right, *others = children
        self._merge(left, trunk, "--exclude", "nothing")
        self._merge(others[0], trunk, "--preset", "code")
        self._delete(others[0])
        earlier = self._call("fork", left)["children"][0]
        self._merge(right, left)
        self._merge(earlier, right, "--lines")
        self._unmerged += [(it, trunk) for it in (left, right, *others[1:])]

    def _write_generations(self, trunk: str) -> None:
        session = trunk
        for generation in range(GENERATIONS):
            parent, session = session, self._call("fork", session)["children"][0]
            with self._mounted(session, is_kept=generation % 40 == 39) as top:
                (top / f"generation-{generation % 7}").write_bytes(self._random.randbytes(2000))
            if generation % 3 == 1:
                self._delete(parent)
        self._unmerged.append((session, trunk))

    def _write_image(self, era: str) -> None:
        layout = self._site.home / f"{era}-image"
        write_image(layout, [{"busybox": Path(shutil.which("busybox") or "").read_bytes()}])
        base = self._call("import", "--oci", layout, "--name", f"{era}-image")["base"]
        # What 0.6 built repeats inode numbers, so `check` has it built again.
        if self._site.is_from_0_7():
            (layout / "Dockerfile").write_text(f"FROM {era}-image\nCOPY index.json /\n")
            base = self._call("build", layout, "--name", f"{era}-built")["base"]
        session = self._call("create", base)["session"]
        with self._mounted(session) as top:
            write_odd_files(top / "odd", self._random)
        self._image = self._image or session
        self._exec(session, "echo $$ > /odd/by-a-command; /busybox chown 7:8 /odd/lines")
        self._look(session)

    def _carry_on(self) -> None:
        for source, target in self._unmerged:
            self._merge(source, target)
        self._unmerged.clear()
        for session in sorted({state.split("@")[0] for state in self._states}):
            with self._mounted(session) as top:
                edit(top / "odd" if (top / "odd").exists() else top, self._random)
                (top / "upgraded").write_text(session)
        if self._image is None:
            return
        sums = self._exec(self._image, _SUMS)
        for file_system in "fuse", "overlay":
            flags = "--sealed", "--file-system", file_system
            [child] = self._call("fork", self._image, *flags)["children"]
            assert self._exec(child, f"{_SUMS}; echo 1 > /{file_system}") == sums
            self._call("merge", child, "--into", self._image)
            assert file_system.encode() in self._look(self._image)

    def _compare(self) -> None:
        def compare(state: str) -> None:
            [fork] = self._call("fork", state)["children"]
            mount = self._call("resume", fork, "--host", HOSTS[hash(state) % len(HOSTS)])
            seen = listing(Path(mount["path"]))
            self._call("pause", mount["lease"])
            self._call("delete", fork)
            if state in self._states_of_0_1:
                seen = with_large_numbers_of(self._states[state], seen)
            _require_same(state, self._states[state], seen)

        self._call("check")
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(compare, self._states))
        self.counts["states"] += len(self._states)
        self.counts["names"] += sum(map(len, self._states.values()))

    def _repeat_keys(self) -> None:
        for words, first in self._keyed:
            if words[0] == "import" and "--from" not in words:
                continue  # Its directory has changed since.
            again = self._call(*words)
            for field in first.keys() & {"base", "session", "children", "position", "applied"}:
                assert again[field] == first[field], (words, first, again)
            self.counts["keys"] += 1

    def _merge(self, source: str, target: str, *flags: str) -> None:
        """Requires every file that only the source has to arrive, and the target's own to stay."""
        theirs, ours = (contents(self._look(it)) for it in (source, target))
        self._with_key("merge", source, "--into", target, *flags)
        added = {name: theirs[name] for name in theirs if name.startswith(_ADDED)}
        _require_same(f"{source} into {target}", ours | added, contents(self._look(target)))
        self.counts["merges"] += 1

    def _collect(self) -> None:
        self.counts["bytes freed"] += self._call("gc")["bytes_freed"]

    def _trim(self, session: str, before: int) -> None:
        self._call("trim", session, "--before", before)
        for position in range(before):
            self._states.pop(f"{session}@{position}", None)

    def _delete(self, session: str) -> None:
        self._call("delete", session)
        self._states = {k: v for k, v in self._states.items() if not k.startswith(f"{session}@")}
        self._keyed = [it for it in self._keyed if session not in (*it[0], it[1].get("session"))]

    def _with_key(self, *words: object) -> Answer:
        keyed = (*words, "--key", self._random.getrandbits(64))
        self._keyed.append((keyed, answer := self._call(*keyed)))
        return answer

    def _exec(self, session: str, script: str) -> bytes:
        lease = self._call("resume", session, "--host", HOSTS[0])["lease"]
        done = self._site.run("exec", lease, "--", *SHELL, script)
        assert done.returncode == 0, done
        self._call("pause", lease)
        return done.stdout

    def _look(self, session: str) -> Listing:
        with self._mounted(session):
            pass
        return self._states[f"{session}@{self._call('show', session)['position']}"]

    @contextmanager
    def _mounted(self, session: str, *, is_kept: bool = True) -> Iterator[Path]:
        mount = self._call("resume", session, "--host", self._random.choice(HOSTS))
        yield (top := Path(mount["path"]))
        seen = listing(top) if is_kept else None
        position = self._call("pause", mount["lease"])["position"]
        if seen is not None:
            state = f"{session}@{position}"
            _require_same(state, self._states.setdefault(state, seen), seen)


def play(site: Site, random: Random) -> Counter[str]:
    store = Store(site, random)
    store.play()
    return store.counts


def _require_same(what: str, wanted: Mapping[bytes, object], seen: Mapping[bytes, object]) -> None:
    names = [it for it in sorted({*wanted, *seen}) if wanted.get(it) != seen.get(it)]
    assert not names, (what, len(names), [(it, wanted.get(it), seen.get(it)) for it in names[:4]])
