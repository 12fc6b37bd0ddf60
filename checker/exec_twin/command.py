"""A command for both sides, and what a side makes of it."""

import hashlib
import shlex
from dataclasses import dataclass, field

NOT_STARTED = "not started"
"""The outcome of a command whose user or working directory is refused."""


@dataclass(frozen=True)
class Command:
    name: str
    words: tuple[str, ...]
    stdin: bytes = b""
    user: str | None = None
    cwd: str | None = None
    env: dict[str, str] = field(default_factory=dict)
    starts: bool = True
    """If it does not, each side says why in words of its own, which are not compared."""

    @property
    def flags(self) -> list[str]:
        given = {"--user": self.user, "--cwd": self.cwd}
        flags = [f"{flag}={value}" for flag, value in given.items() if value is not None]
        return flags + [f"--env={name}={value}" for name, value in self.env.items()]

    def __str__(self) -> str:
        fed = f" < {len(self.stdin)} bytes" if self.stdin else ""
        return shlex.join([*self.flags, "--", *self.words]) + fed


@dataclass(frozen=True)
class Result:
    outcome: str
    stdout: bytes = b""
    stderr: bytes = b""


def exited(code: int, out_of_memory: bool = False) -> str:
    return f"exit {code}" + (", out of memory" if out_of_memory else "")


def contrast(plain: Result, ours: Result) -> list[str]:
    """One line for each part of two results that differs."""
    lines = []
    if plain.outcome != ours.outcome:
        lines.append(f"outcome: Docker's is {plain.outcome!r}, and forklog's {ours.outcome!r}")
    streams = {"stdout": (plain.stdout, ours.stdout), "stderr": (plain.stderr, ours.stderr)}
    for name, (expected, found) in streams.items():
        if expected != found:
            pairs = enumerate(zip(expected, found, strict=False))
            first = next((at for at, (a, b) in pairs if a != b), min(len(expected), len(found)))
            start = max(expected.rfind(b"\n", 0, first) + 1, first - 40)
            lines.append(f"{name} from byte {start}:")
            lines.append(f"  Docker  {_excerpt(expected, start)}")
            lines.append(f"  forklog {_excerpt(found, start)}")
    return lines


def _excerpt(data: bytes, start: int) -> str:
    digest = hashlib.sha256(data).hexdigest()[:8]
    return f"{data[start : start + 160]!r} (of {len(data)} bytes, {digest})"
