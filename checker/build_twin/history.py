"""A seeded history of edits, builds, reverts, forks and merges, before anything has run it."""

from dataclasses import dataclass
from random import Random
from shlex import quote

from .projects import FIRST_TOKEN, Project


@dataclass(frozen=True)
class Work:
    session: int
    steps: tuple[str, ...]


@dataclass(frozen=True)
class Fork:
    """Sessions are numbered in the order in which they are made."""

    parent: int


@dataclass(frozen=True)
class Merge:
    source: int
    target: int


Event = Work | Fork | Merge


def _write(path: str, text: str) -> str:
    return f"printf '%s\\n' {quote(text)} > {path}"


def first_steps(project: Project) -> list[str]:
    """They make the project in an empty directory."""
    files = {path: project.text(path, project.first_token(path)) for path in project.inputs}
    files |= {**project.fixed, f"{project.parts}/v999999{project.part_ending}": ""}
    steps = [f"mkdir -p $(dirname {path}); {_write(path, text)}" for path, text in files.items()]
    untracked = " ".join(f":!{path}" for path in project.untracked)
    commit = f"git init -q; git add . {untracked}; git commit -qm first"
    return ["; ".join(steps), *([project.build] if project.starts_built else []), commit]


class _Author:
    def __init__(self, project: Project, random: Random) -> None:
        self.project, self.random = project, random
        self.events: list[Event] = []
        self.sessions = 1
        self._inputs = random.sample(list(project.inputs), len(project.inputs))
        self._last_token = FIRST_TOKEN + 100

    def fork(self, parent: int) -> int:
        self.events.append(Fork(parent))
        self.sessions += 1
        return self.sessions - 1

    def merge(self, source: int, target: int) -> None:
        self.events.append(Merge(source, target))

    def work(self, session: int) -> None:
        steps = [it for _ in range(self.random.randint(1, 3)) for it in self._steps(session)]
        self.events.append(Work(session, tuple(steps)))

    def _steps(self, session: int) -> list[str]:
        project, random = self.project, self.random
        # Sessions mostly keep to an input of their own, so that few merges conflict.
        own = self._inputs[session % len(self._inputs)]
        path = own if random.random() < 0.75 else random.choice(self._inputs)
        self._last_token += 1
        token = f"v{self._last_token}"
        edit = _write(path, project.text(path, token))
        part = f"{project.parts}/{token}{project.part_ending}"
        build = project.build if random.random() < 0.8 else random.choice(project.partial_builds)
        choices = [
            (5, [edit]),
            (4, [edit, build]),
            (3, [build]),
            (2, [f"kept=$(cat {path})", edit, build, f'echo "$kept" > {path}']),
            (2, ["git add -u", edit, build, "git checkout -q ."]),
            (1, [_write(path, project.text(path, project.first_token(path)))]),
            (1, [f"touch {path}"]),
            (1, [f"touch {part}; git add {part}"]),
            (1, [f"touch {part}"]),
            (1, [f"touch {part}", build, f"rm {part}"]),
            (2, [f"rm -f $(ls {project.parts}/* | grep -v v999999 | head -1)"]),
            (3, [f"touch note-{token[1:]}"]),
            (1, [f"touch {token[1:]}.log"]),
            (0.5, ["git clean -qfdX"]),
            (2, ["git commit -qam work --allow-empty"]),
        ]
        return random.choices([steps for _, steps in choices], [it for it, _ in choices])[0]


def make(project: Project, random: Random) -> list[Event]:
    author = _Author(project, random)
    parts = [f"{project.parts}/v90000{it}{project.part_ending}" for it in range(2)]
    start = [f"touch {' '.join(parts)}; git add {project.parts}; git commit -qm parts"]
    author.events.append(Work(0, (*start, *([project.build] if random.random() < 0.7 else []))))
    for _ in range(2):
        parent = random.randrange(author.sessions)
        winners = [author.fork(parent) for _ in range(random.randint(2, 3))]
        workers = winners + [parent] * (random.random() < 0.7)
        for session in random.sample(workers, len(workers)):
            author.work(session)
        others = list(winners)
        for winner in winners:
            author.merge(winner, parent)
            if (chance := random.random()) < 0.15:
                author.work(random.choice([parent, *winners]))
            elif chance < 0.3:
                others = [author.fork(parent)]
        # One of them goes on, and then pulls from the parent or is merged into it, or both.
        pair = [parent, random.choice(others)]
        author.work(pair[1])
        for _ in range(random.randint(1, 2)):
            random.shuffle(pair)
            author.merge(*pair)
            if random.random() < 0.5:
                author.work(random.choice(pair))
    return author.events
