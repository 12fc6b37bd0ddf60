"""The scene in which an agent's commands run through `forklog enter`, in a git repository.

Git there asks forklog's hook what has changed. Its answer is compared with that of a git which
looks at every file, after edits, forks, resumes and merges.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path
from random import Random

from .client import CONFLICTS, HUNG_SECONDS, Refused, fresh_key
from .holder import Holder
from .record import Compared, Ran
from .sessions import Sessions, split

OWN_WORKSPACE = "a command is in its workspace"
GIT_STATUS = "git status misses nothing"
GIT_HOOKED = "git is hooked"

_CUT = 125
"""No script here exits with this by itself."""
_DIRECTORIES = ("src", "src/deep", "docs", "a b")
_NAMES = ("one", "two", "three", "x.o")
_EDITS = (
    'echo $R >> "$F"',
    'echo $R >> "$F"',
    'mkdir -p "$D" && echo $R > "$F"',
    'printf $R | dd of="$F" conv=notrunc,nocreat',
    'sed -i "1s/^/$R/" "$F"',
    ': > "$F"',
    'rm "$F"',
    'rm -r "$D"',
    'mv "$F" "$G"',
    'mv -T "$D" "$E"',
    'ln -f "$F" "$G"',
    'ln -sfn $R "$F"',
    'chmod +x "$F"',
    'echo "$(basename "$F")" > "$D/.gitignore"',
    'git add "$F"',
    "git add -A && git commit -m $R",
    "git checkout .",
    "git stash",
    "git status",
    "git status",
)
_STATUS = "status --porcelain=v2 --untracked-files=normal"
_UNAIDED = "--no-optional-locks -c core.fsmonitor=false -c core.untrackedCache=false"
_WHERE = """pwd -P; getfattr --only-values -n user.forklog.lease .; echo; echo $FORKLOG_LEASE"""
# A small letter marks a file that the hook vouches for. No edit touches this one.
VOUCHED = "git ls-files -f .fixed"
_GIT = {
    "GIT_CONFIG_GLOBAL": os.devnull,
    **{f"GIT_{who}_NAME": "checker" for who in ("AUTHOR", "COMMITTER")},
    **{f"GIT_{who}_EMAIL": "checker@example.com" for who in ("AUTHOR", "COMMITTER")},
}


def import_repository(sessions: Sessions) -> str:
    with tempfile.TemporaryDirectory() as path:
        for directory in _DIRECTORIES:
            Path(path, directory).mkdir()
            for name in _NAMES[:2]:
                Path(path, directory, name).write_text(f"{name} of {directory}\n")
        Path(path, ".gitignore").write_text("*.o\n")
        Path(path, ".fixed").touch()
        os.utime(Path(path, ".fixed"), (0, 10**9))
        script = "git init -q --template= && git add -A && git commit -qm first"
        subprocess.run(script, shell=True, cwd=path, env=os.environ | _GIT, check=True)
        return str(sessions.twice("import", path, "--refresh-git-index")["base"])


class Commands:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._random = random
        self._base: str | None = None

    def play(self) -> None:
        """Works in a session, in its fork, and in the session again once that is merged."""
        sessions = self._sessions
        sessions.discard_private()
        self._base = self._base or import_repository(sessions)
        parent = sessions.create(self._base, sessions.private)
        holder = self._visit(parent)
        child, _ = split(sessions.fork_one(parent, sessions.private))
        if self._random.random() < 0.5:
            self._edit(holder)
        holder.pause()
        self._visit(child).pause()
        merge = ("merge", child, "--into", parent, "--preset=code", "--take-source=*")
        if (call := sessions.client.insist(*merge, key=fresh_key())).exit not in (0, CONFLICTS):
            raise Refused(f"{merge}: {call.answer}")
        self._visit(parent).pause()

    def _visit(self, session: str) -> Holder:
        holder = self._sessions.mount(session, "--takeover")
        lease = holder.lease
        seen = {"where": self._enter(holder, _WHERE)}
        expected = {"where": ["0", "/workspace", lease, lease]}
        comparisons = [Compared(OWN_WORKSPACE, lease, expected, seen), self._status(holder, [])]
        vouched = {"vouched": self._enter(holder, VOUCHED)}
        comparisons.append(Compared(GIT_HOOKED, lease, {"vouched": ["0", "h .fixed"]}, vouched))
        for _ in range(2):
            comparisons.append(self._status(holder, self._edit(holder)))
        # A command may have failed only because the mount had, which this rules out.
        holder.save(self._random, "sync")
        for comparison in comparisons:
            self._sessions.record(comparison)
        return holder

    def _edit(self, holder: Holder) -> list[str]:
        """Many of these fail for want of a file, which does no harm."""
        random, lines = self._random, []
        for edit in random.choices(_EDITS, k=random.randint(1, 8)):
            here, there = random.choices(_DIRECTORIES, k=2)
            files = f"F='{here}/{random.choice(_NAMES)}' G='{there}/{random.choice(_NAMES)}'"
            lines.append(f"D='{here}' E='{there}' {files} R={random.randrange(10**4)}; {edit}")
        self._enter(holder, "\n".join(lines))
        return lines

    def _status(self, holder: Holder, edits: list[str]) -> Compared:
        unaided = self._enter(holder, f"git {_UNAIDED} {_STATUS}")
        aided = self._enter(holder, f"git {_STATUS}")
        what = f"{holder.lease} after {edits}"
        return Compared(GIT_STATUS, what, {"status": ["0", *unaided[1:]]}, {"status": aided})

    def _enter(self, holder: Holder, script: str) -> list[str]:
        """The exit code, and then the lines that the script printed."""
        # `enter` is `unavailable` if a frozen host outlasts its timeout, and no fault is this long.
        command = [self._sessions.client.binary, "--timeout", str(HUNG_SECONDS - 1), "enter"]
        command += [holder.path, "--", "sh", "-c", script]
        began = time.monotonic()
        done = subprocess.run(
            command, env=os.environ | _GIT, capture_output=True, timeout=HUNG_SECONDS, check=False
        )
        # A lease's commands end before its saves do. The checks ask what ended it.
        if done.returncode == _CUT:
            outcome = {"error": "fenced", "message": done.stderr.decode(errors="replace")}
            self._sessions.record(Ran(GIT_STATUS, holder.lease, script, {}, outcome, began))
            raise Refused(f"a command under {holder.lease}: {outcome}")
        return [str(done.returncode), *done.stdout.decode().splitlines()]
