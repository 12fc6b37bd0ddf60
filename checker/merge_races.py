"""The scene in which the children of one repository are all merged into their parent at once.

Each child edits a tracked file of its own and adds an untracked one. Two of them also edit one
file, each in its own way, so that just one of those two can be merged.
"""

import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from .client import CONFLICTS, Refused, fresh_key
from .holder import Holder
from .images import Files, sums, write_files
from .record import Answer, Compared
from .sessions import Sessions

IN_TURN = "racing merges take turns"
OUTPUTS_FIRST = "racing merges date outputs first"

_SOURCES = 6
_RIVALS = (0, 1)
_SHARED = "input-shared"
_TRACKED = dict.fromkeys([_SHARED, *(f"input-{number}" for number in range(_SOURCES))], b"old")


class MergeRaces:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._random = random
        self._base: str | None = None

    def _import(self) -> str:
        with tempfile.TemporaryDirectory() as path:
            write_files(Path(path), _TRACKED)
            for words in (["init", "--quiet", "--template="], ["add", "."]):
                subprocess.run(["git", "-C", path, *words], check=True)
            return str(self._sessions.twice("import", path)["base"])

    def play(self) -> None:
        sessions = self._sessions
        sessions.discard_private()
        self._base = self._base or self._import()
        target = sessions.create(self._base, sessions.private)
        changes = [self._change(number) for number in range(_SOURCES)]
        with ThreadPoolExecutor(_SOURCES) as pool:
            sources = list(pool.map(self._edit, sessions.spawn(target, _SOURCES), changes))
            answers = list(pool.map(partial(self._merge, target), sources))
        what = f"{sources} into {target} gave {answers}"

        applied = sorted((it["position"], n) for n, it in enumerate(answers) if it["applied"])
        refused = [(n, it) for n, it in enumerate(answers) if not it["applied"]]
        rival_at = min((position for position, n in applied if n in _RIVALS), default=_SOURCES)
        found = {
            "positions": [position for position, _ in applied],
            "head": [self._client.ok("show", target)["position"]],
            "refused, as a rival": [n in _RIVALS for n, _ in refused],
            "after the other": [it["position"] >= rival_at for _, it in refused],
            "conflicts": [conflict["path"] for _, it in refused for conflict in it["conflicts"]],
        }
        wanted = [[*range(1, _SOURCES)], [_SOURCES - 1], [True], [True], [_SHARED]]
        expected: Answer = dict(zip(found, wanted, strict=True))
        sessions.record(Compared(IN_TURN, what, expected, found))

        files = dict(_TRACKED)
        for position, number in applied:
            files |= changes[number]
            times = self._read(f"{target}@{position}", files, what)
            if position > 1:
                self._check_times(f"{target}@{position}", files, times)
            else:
                # The first merge is a fast-forward, which keeps the times of its source.
                views = (self._read(sources[number], files, what), times)
                kept = ({name: [time] for name, time in view.items()} for view in views)
                sessions.record(Compared(OUTPUTS_FIRST, f"{target}@1, after {what}", *kept))

    def _change(self, number: int) -> Files:
        names = [f"input-{number}", f"output-{number}", *([_SHARED] if number in _RIVALS else [])]
        return {name: self._random.randbytes(self._random.choice([10, 40_000])) for name in names}

    def _edit(self, holder: Holder, change: Files) -> str:
        for name, data in change.items():
            self._sessions.put(holder.lease, name, data)
        return f"{holder.session}@{holder.pause()}"

    def _merge(self, target: str, source: str) -> Answer:
        """Asks again afterwards, while the later merges are still being applied."""
        command, key = ("merge", source, "--into", target), fresh_key()
        call = self._client.insist(*command, key=key)
        if call.exit not in (0, CONFLICTS):
            raise Refused(f"merge {key}: {call.answer}")
        self._client.attempt(*command, key=key, timeout=1)
        return call.answer

    def _read(self, at: str, files: Files, what: str) -> dict[str, int]:
        """Compares a position with `files`, and returns its mtimes."""
        with self._sessions.exported(at) as (path, _):
            paths = [file for file in path.iterdir() if file.is_file()]
            found = {file.name: file.read_bytes() for file in paths}
            times = {file.name: file.stat().st_mtime_ns for file in paths}
        self._sessions.record(Compared(IN_TURN, f"{at}, after {what}", sums(files), sums(found)))
        return times

    def _check_times(self, at: str, files: Files, times: dict[str, int]) -> None:
        """A build redoes an output only if it is older than the input that was edited."""
        edited = [times[name] for name in _TRACKED if files[name] != _TRACKED[name]]
        late = [n for n in times if n not in _TRACKED and times[n] >= min(edited)]
        self._sessions.record(Compared(OUTPUTS_FIRST, f"{at}, {times}", {}, {"late": late}))
