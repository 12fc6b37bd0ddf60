"""The reference side: a plain runtime, driven as containerd drives it for `docker exec`."""

import ctypes
import json
import os
import select
import shutil
import subprocess
import time
import uuid
from contextlib import suppress
from pathlib import Path
from threading import Thread

from ..client import HUNG_SECONDS
from . import docker_spec
from .command import NOT_STARTED, Command, Result, exited
from .docker_spec import HOSTNAME, INIT, IS_CGROUP_V2, Limits
from .image import Settings

_STREAM_WAIT_SECONDS = 2
"""Docker waits this long for a command's streams after its exit."""
_PR_SET_CHILD_SUBREAPER = 36
_KILLED = 137
_ETC = {
    "hostname": f"{HOSTNAME}\n",
    "hosts": f"127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost\n127.0.1.1\t{HOSTNAME}\n",
    "resolv.conf": "",
}


def _failed_start(message: str) -> str:
    """Docker reads the exit code from the runtime's words, in `setExitCodeFromError`."""
    if "chdir to cwd" in message:
        return NOT_STARTED
    if "permission denied" in message or "is a directory" in message:
        return exited(126)
    is_missing = any(it in message for it in ("not found", "no such file", "not a directory"))
    return exited(127 if is_missing else 128)


class Plain:
    def __init__(self, runtime: Path, bundle: Path, settings: Settings) -> None:
        """The bundle has the image's files in `root`."""
        self.root = bundle / "root"
        self._bundle = bundle
        self._settings = settings
        self._name = f"exec-twin-{uuid.uuid4().hex[:12]}"
        self._runtime = [str(runtime), f"--root={bundle}/state", f"--log={bundle}/log"]

    def start(self, limits: Limits) -> None:
        # A detached command's parent is the nearest subreaper, which can then wait for it.
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        binds = {INIT: Path(shutil.which("catatonit") or "catatonit")}
        for name, text in _ETC.items():
            binds[f"/etc/{name}"] = self._bundle / name
            binds[f"/etc/{name}"].write_text(text)
        # Docker's init layer has these two in every container.
        (self.root / ".dockerenv").touch(0o755)
        (self.root / "etc/mtab").unlink(missing_ok=True)
        (self.root / "etc/mtab").symlink_to("/proc/mounts")
        cwd = self._settings.cwd or "/"
        (self.root / cwd.lstrip("/")).mkdir(0o755, parents=True, exist_ok=True)
        user = docker_spec.user_of(self.root, self._settings.user)
        assert user
        first = docker_spec.process((INIT, "-P"), user, cwd, self._settings.env)
        spec = docker_spec.container(self._name, first, binds, limits)
        (self._bundle / "config.json").write_text(json.dumps(spec))
        if self._detach("run", f"--bundle={self._bundle}", streams=(subprocess.DEVNULL,) * 3):
            raise OSError(f"the plain container did not start: {self._log()}")
        self._init = self._pid()

    def close(self) -> None:
        subprocess.run([*self._runtime, "delete", "--force", self._name], check=False)
        with suppress(AttributeError, ChildProcessError):
            os.waitpid(self._init, os.WNOHANG)

    def _detach(self, *words: str, streams: tuple[int, ...]) -> int:
        (self._bundle / "log").write_text("")
        command = [*self._runtime, *words, "--detach", f"--pid-file={self._bundle}/pid", self._name]
        return subprocess.call(command, stdin=streams[0], stdout=streams[1], stderr=streams[2])

    def _pid(self) -> int:
        return int((self._bundle / "pid").read_text())

    def _log(self) -> str:
        return (self._bundle / "log").read_text()

    def _memory_kills(self) -> int:
        events = "{}/memory.events" if IS_CGROUP_V2 else "memory/{}/memory.oom_control"
        words = Path("/sys/fs/cgroup", events.format(self._name)).read_text().split()
        return int(words[words.index("oom_kill") + 1])

    def run(self, command: Command) -> Result:
        settings = self._settings
        user = docker_spec.user_of(self.root, command.user or settings.user)
        if user is None:
            return Result(NOT_STARTED)
        cwd, env = command.cwd or settings.cwd or "/", settings.env | command.env
        described = self._bundle / "process.json"
        described.write_text(json.dumps(docker_spec.process(command.words, user, cwd, env)))
        kills = self._memory_kills()
        (given, feed), (stdout, printed), (stderr, warned) = os.pipe(), os.pipe(), os.pipe()
        failed = self._detach("exec", f"--process={described}", streams=(given, printed, warned))
        for end in (given, printed, warned):
            os.close(end)
        Thread(target=_feed, args=(feed, command.stdin), daemon=True).start()
        try:
            if failed:
                return Result(_failed_start(self._log()))
            code, outputs = _collect(self._pid(), (stdout, stderr))
        finally:
            os.close(stdout)
            os.close(stderr)
        return Result(exited(code, code == _KILLED and self._memory_kills() > kills), *outputs)


def _feed(end: int, data: bytes) -> None:
    with suppress(BrokenPipeError), open(end, "wb") as pipe:
        pipe.write(data)


def _collect(pid: int, ends: tuple[int, int]) -> tuple[int, list[bytes]]:
    """The exit code, as a shell gives it, and all that the streams had by the end of the wait."""
    outputs, process = {end: bytearray() for end in ends}, os.pidfd_open(pid)
    waiting, deadline = {process, *ends}, time.monotonic() + HUNG_SECONDS
    while waiting and (left := deadline - time.monotonic()) > 0:
        for ready in select.select(waiting, [], [], left)[0]:
            if ready == process:
                deadline = time.monotonic() + _STREAM_WAIT_SECONDS
                waiting.remove(ready)
            elif part := os.read(ready, 1 << 20):
                outputs[ready] += part
            else:
                waiting.remove(ready)
    os.close(process)
    if process in waiting:
        raise TimeoutError("a command hung in the plain container")
    code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return code if code >= 0 else 128 - code, [bytes(outputs[end]) for end in ends]
