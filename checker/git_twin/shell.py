"""A shell that lasts for many commands, at the top of one work tree."""

import os
import re
import select
import shlex
import signal
import stat
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from ..client import HUNG_SECONDS

_END = b"\0\0end\0\0"
_START = 'umask 022; export HOME="$(mktemp -d)"; trap \'rm -rf "$HOME"\' EXIT\n'


class Shell:
    def __init__(self, top: Path, prefix: Sequence[str], variables: Mapping[str, str]) -> None:
        """`top` is where this process sees the files. The shell starts behind `prefix`."""
        self.top = top
        self._process = subprocess.Popen(
            [*prefix, "sh"],
            env=variables,
            cwd="/" if "enter" in prefix else top,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
            start_new_session=True,
        )
        self._is_busy = False
        self._names: dict[str, str] = {}
        self._write(_START)
        top_inside, home = self.run('pwd -P; echo "$HOME"').splitlines()[-4:-2]
        self._names = {top_inside: "TOP", home: "HOME"}

    def _write(self, text: str) -> None:
        assert self._process.stdin
        self._process.stdin.write(os.fsencode(text))

    def send(self, script: str) -> None:
        self._is_busy = True
        end = _END.decode().replace("\0", "\\0")
        self._write(f"(eval {shlex.quote(script)}) </dev/null; printf '\\nexit %s{end}' $?\n")

    def receive(self) -> str:
        """What the script printed and its exit code, less the paths that differ between sides."""
        assert self._process.stdout
        output = b""
        while not output.endswith(_END):
            if not select.select([self._process.stdout], [], [], HUNG_SECONDS)[0]:
                raise TimeoutError(f"a command hung after printing {output!r}")
            if not (part := self._process.stdout.read(1 << 16)):
                raise EOFError(f"the shell ended after printing {output!r}")
            output += part
        self._is_busy = False
        text = os.fsdecode(output.removesuffix(_END))
        for path, name in self._names.items():
            text = re.sub(f"{re.escape(path)}\\b", name, text)
        # A container has a host name of its own.
        text = re.sub(r"(\(got '\w+@).*'\)", r"\1HOST')", text)
        # Git 2.34 can crash in a sparse checkout, and then prints an address as a size.
        return re.sub(r"allocate \d+ bytes", "allocate N bytes", text)

    def run(self, script: str) -> str:
        self.send(script)
        return self.receive()

    def close(self) -> None:
        assert self._process.stdin and self._process.stdout
        self._process.stdin.close()
        self._process.stdout.close()
        if self._is_busy:
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait(HUNG_SECONDS)


def walk(top: Path, below: str = "") -> dict[str, os.stat_result]:
    """Every path of a work tree in a fixed order, without the git directories."""
    found = {}
    for entry in sorted(os.scandir(top / below), key=lambda entry: entry.name):
        if entry.name != ".git":
            path = below + entry.name
            found[path] = entry.stat(follow_symlinks=False)
            if entry.is_dir(follow_symlinks=False):
                found |= walk(top, path + "/")
    return found


def describe(top: Path) -> str:
    """One line for each path of a work tree, with its mode and contents."""
    lines = []
    for path, about in walk(top).items():
        contents = b""
        if stat.S_ISREG(about.st_mode):
            contents = (top / path).read_bytes()
        elif stat.S_ISLNK(about.st_mode):
            contents = os.fsencode(os.readlink(top / path))
        lines.append(f"{path!r} {about.st_mode:o} {contents!r}")
    return "\n".join(lines)
