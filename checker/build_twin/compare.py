"""Runs one history in forklog, builds after each merge, and asks git about any stale build.

Those builds run in forks that are made after the history has ended, so they disturb nothing: merges
in a row stay in a row.
"""

import tempfile
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from .history import Event, Fork, Merge, Work, first_steps
from .projects import Project
from .worlds import Directories, Point, Sessions

STALE = "FAULT: stale where git's merge is not"
MIXED = "FAULT: ignored files of both sides"
BUILDS = "builds after a merge"

_HASHES = """hash() { git ls-files -z "$@" --exclude-standard | sort -zu | xargs -0r stat -c '%n %s %y' 2>&1 | md5sum; }
echo $(hash -oi) $(hash -co)"""  # noqa: E501
_TOKENS = "grep -o 'v[0-9]\\{6\\}' | sort -u | xargs"


@dataclass(frozen=True)
class Files:
    """Hashes of a work tree's names, sizes and times."""

    ignored: str
    others: str

    @classmethod
    def parse(cls, line: str) -> "Files":
        return cls(*line.split()[::2])


@dataclass(frozen=True)
class Build:
    before: Files
    wanted: str
    built: str

    @property
    def is_stale(self) -> bool:
        return self.built != self.wanted


def _build_steps(project: Project) -> list[str]:
    """If the outputs are wrong, a clean build must mend them, or the project itself is at fault."""
    wanted = f"{{ cat {' '.join(project.inputs)}; ls {project.parts}; }} | {_TOKENS}"
    built = f"{project.build} >&2; {{ {project.outputs}; }} | {_TOKENS}"
    clean = f"git clean -qfdX; rm -f {' '.join(project.generated)}"
    return [
        f'{_HASHES}; wanted=$({wanted}); built=$({built}); echo "$wanted"; echo "$built"',
        f'[ "$built" = "$wanted" ] || {{ {clean}; [ "$({built})" = "$wanted" ]; }}',
    ]


def _parse(output: str) -> Build:
    files, wanted, built = output.splitlines()[-3:]
    return Build(Files.parse(files), wanted, built)


class Comparison:
    def __init__(
        self, project: Project, events: Sequence[Event], variables: Mapping[str, str]
    ) -> None:
        self.counts: Counter[str] = Counter()
        self.log: list[str] = []
        self._project, self._events, self._variables = project, events, variables
        self._in_source: dict[int, bool] = {}
        """For each merge that applied, by its index, whether its side is the source."""

    def run(self, sessions: Sessions, base: str) -> None:
        hashes, merges = self._play(sessions, base)
        files = [Files("", "")]
        for index, event in enumerate(self._events):
            self.log.append(str(event))
            if isinstance(event, Fork):
                files.append(files[event.parent])
            elif isinstance(event, Work):
                files[event.session] = hashes[index]
            elif (point := merges[index]) is None:
                self._count("merges with conflicts")
            else:
                build = _parse(sessions.run_in_copy(point, _build_steps(self._project)))
                self.counts[BUILDS] += 1
                self._in_source[index] = self._is_from_source(
                    build.before, files[event.source], files[event.target]
                )
                files[event.target] = build.before
                if build.is_stale:
                    self.log.append(f"  wanted {build.wanted}\n  built  {build.built}")
                    self._count(self._ask_git(index))
                    # What follows would only inherit this.
                    return

    def _is_from_source(self, merged: Files, source: Files, target: Files) -> bool:
        """Whether the result is the source's directory with the target's changes."""
        if merged == source != target:
            self._count("fast-forwards")
        elif merged.ignored == source.ignored != target.ignored:
            self._count("other merges that took the source's ignored files")
        else:
            if merged.ignored != target.ignored:
                self._count(MIXED)
            return False
        return True

    def _count(self, what: str) -> None:
        self.counts[what] += 1
        self.log.append(f"  {what}")

    def _play(
        self, sessions: Sessions, base: str
    ) -> tuple[dict[int, Files], dict[int, Point | None]]:
        """By each event's index: the files after work, and a merge's result."""
        ids = [sessions.create(base)]
        hashes: dict[int, Files] = {}
        merges: dict[int, Point | None] = {}
        sessions.run(ids[0], first_steps(self._project))
        for index, event in enumerate(self._events):
            if isinstance(event, Fork):
                ids.append(sessions.fork(ids[event.parent]))
            elif isinstance(event, Work):
                output = sessions.run(ids[event.session], [*event.steps, _HASHES])
                hashes[index] = Files.parse(output.splitlines()[-1])
            else:
                merges[index] = sessions.merge(ids[event.source], ids[event.target])
        return hashes, merges

    def _ask_git(self, last: int) -> str:
        """Plays the history up to that merge with git alone, and gives the verdict on it."""
        steps = _build_steps(self._project)
        with tempfile.TemporaryDirectory(prefix="build-twin-git-") as top:
            clones = Directories(Path(top), self._variables)
            clones.run(0, first_steps(self._project))
            for index, event in enumerate(self._events[: last + 1]):
                if isinstance(event, Fork):
                    clones.fork(event.parent)
                elif isinstance(event, Work):
                    clones.run(event.session, event.steps)
                elif index in self._in_source:
                    clones.merge(event.source, event.target, self._in_source[index])
            merge = self._events[last]
            assert isinstance(merge, Merge)
            if _parse(clones.run_in_copy(merge.target, steps)).is_stale:
                return "stale after git's merge too"
            return STALE
