"""A workspace and its twin, which take every step together and must agree after each."""

import difflib
import os
import re
import shlex
import stat
import subprocess
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from ..local_cluster import HOSTS, Cluster
from ..record import Answer
from . import overlays, scripts
from .shell import Shell, describe, walk

NOBODY = 65534
DIRECTORIES = ("src", "src/deep", "src/deep/er", "src.d", "docs", "a b", "build")
# Some sort on either side of "a/", differ only in case, or need quoting.
NAMES = ("a", "a.o", "a-b", "a0", "A", "b", "deep", "x.o", "é", "tab\there")
# GitPython cannot read an index that has this name, so only some seeds use it.
NOT_UTF_8 = "caf\udce9"
_VARIABLES = {
    "LC_ALL": "C",
    "GIT_CONFIG_NOSYSTEM": "1",
    **{f"GIT_{who}_DATE": "1700000000 +0000" for who in ("AUTHOR", "COMMITTER")},
}


class Difference(Exception):
    """The workspace and its twin disagree."""


@dataclass
class Seed:
    """What the pairs of one seed share."""

    cluster: Cluster
    random: Random
    git: Path
    as_nobody: bool
    break_hook: bool
    on_overlay: bool
    log: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    number: int = 10
    has_kept_a_size: bool = False
    names: tuple[str, ...] = NAMES

    def shell(self, top: Path, *enter: str) -> Shell:
        ids = [f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
        prefix = [*enter, *(["setpriv", *ids] if self.as_nobody else [])]
        return Shell(top, prefix, self.variables())

    def variables(self) -> dict[str, str]:
        return _VARIABLES | {"PATH": f"{self.git.parent}:/usr/bin:/bin"}

    def export(self, session: str, into: Path) -> None:
        self.call("export", session, into, *[f"--path={overlays.TOP}"] * self.on_overlay)
        if self.as_nobody:
            subprocess.run(["chown", "-hR", f"{NOBODY}:{NOBODY}", into], check=True)

    def call(self, *words: str | Path) -> Answer:
        self.log.append(f"# forklog {shlex.join(map(str, words))}")
        return self.cluster.call(*words)


class Pair:
    def __init__(self, seed: Seed, session: str, twin: Path) -> None:
        self.seed = seed
        self.session = session
        self.twin = twin
        self.mount: Answer = {}
        self.shells: list[Shell] = []
        self._held = ExitStack()

    def resume(self, *enter_flags: str) -> None:
        """Both sides get a new shell, and so a new home."""
        self.close()
        seed = self.seed
        flags = ["--takeover", "--host", seed.random.choice(HOSTS)]
        flags += [f"--owner={NOBODY}:{NOBODY}"] if seed.as_nobody and not seed.on_overlay else []
        self.mount = seed.call("resume", self.session, *flags)
        top, enter = self._way_in(*enter_flags)
        seed.log.append(f"# forklog {shlex.join(enter[1:])} sh")
        self.shells.append(seed.shell(self.twin))
        self.shells.append(seed.shell(top, *enter))

    def _way_in(self, *flags: str) -> tuple[Path, list[str]]:
        """Where this process sees the work tree, and the words that start a command in it."""
        cluster, mount = self.seed.cluster, self.mount
        if not self.seed.on_overlay:
            return Path(mount["path"]), [cluster.binary, "enter", mount["path"], *flags, "--"]
        cluster.call("exec", mount["lease"], "--", "grep", "-q", " / overlay ", "/proc/mounts")
        enter = [cluster.binary, f"--cluster={cluster.directory}", "exec", mount["lease"]]
        enter += [f"--env={name}={value}" for name, value in self.seed.variables().items()]
        enter += [f"--cwd=/{overlays.TOP}", "--", "sh", "-c", 'exec "$@" 2>&1', "-"]
        return self._held.enter_context(overlays.shown(cluster, mount)), enter

    def close(self) -> None:
        while self.shells:
            self.shells.pop().close()
        self._held.close()

    def pause(self) -> None:
        self.close()
        self.seed.call("pause", self.mount["lease"])

    def paths(self, kind: Callable[[int], bool]) -> list[str]:
        return [path for path, about in walk(self.twin).items() if kind(about.st_mode)]

    def file(self) -> str:
        """Each directory is as likely as any other, however many files it has."""
        files = self.paths(stat.S_ISREG) or ["none"]
        sizes = Counter(map(os.path.dirname, files))
        return self.seed.random.choices(files, [sizes[os.path.dirname(it)] ** -1 for it in files])[
            0
        ]

    def fill(self, script: str, **given: str) -> str:
        """Puts values before a script for the variables that it uses."""
        seed, random = self.seed, self.seed.random
        seed.number += 1
        choices: dict[str, Callable[[], object]] = {
            "F": self.file,
            "G": self.file,
            "D": lambda: random.choice(self.paths(stat.S_ISDIR) or ["none"]),
            "P": lambda: os.path.join(random.choice(("", *DIRECTORIES)), random.choice(seed.names)),
            "B": lambda: random.choice(seed.names),
            "N": lambda: seed.number,
            "T": lambda: 1_600_000_000 + seed.number,
            "R": lambda: random.choice(("main", "other")),
        }
        used = sorted(set(re.findall(r"\$([A-Z])\b", script)))
        values = [f"{it}={shlex.quote(given.get(it) or str(choices[it]()))}" for it in used]
        if "$XDG" in script:
            script = f'XDG="$HOME/.config/git"; mkdir -p "$XDG"; {script}'
        return f"export {' '.join(values)}; {script}" if values else script

    def run(self, script: str, **given: str) -> str:
        """Returns the script as it was run."""
        # A container may make no namespace.
        script = self.fill("" if self.seed.on_overlay and "unshare" in script else script, **given)
        self.seed.log.append(script)
        self.seed.counts["commands"] += 1
        self.seed.has_kept_a_size |= scripts.OVERWRITE in script
        for shell in self.shells:
            shell.send(script)
        self.agree(*(shell.receive() for shell in self.shells))
        return script

    def agree(self, plain: str, seen: str) -> None:
        if plain != seen:
            lines = plain.splitlines(), seen.splitlines()
            raise Difference(
                "\n".join(difflib.unified_diff(*lines, "plain", "forklog", lineterm=""))
            )

    def status(self) -> None:
        """Also counts, from git's own trace, whether the hook spared it any work."""
        self.run(f'GIT_TRACE2_PERF="$HOME/trace" {scripts.STATUS}')
        read = 'grep " d0 " "$HOME/trace"; rm "$HOME/trace"'
        plain, seen = (_figures(shell.run(read)) for shell in self.shells)
        counts = self.seed.counts
        counts["statuses"] += 1
        if seen["sum_lstat"] < plain["sum_lstat"] / 2:
            counts["statuses that skipped files"] += 1
            skipped = "opendir" in seen and seen["opendir"] < plain["directories-visited"]
            counts["statuses that skipped directories"] += skipped

    def compare(self) -> None:
        """The files, the index and the history."""
        self.run("git ls-files -s -v; git ls-files --resolve-undo; git show-ref --head")
        self.seed.log.append("# every file is compared")
        self.agree(*(describe(shell.top) for shell in self.shells))


def _figures(trace: str) -> Counter[str]:
    figures: Counter[str] = Counter()
    for name, value in re.findall(r"([a-z_-]+):(\d+)$", trace, re.MULTILINE):
        figures[name] += int(value)
    return figures
