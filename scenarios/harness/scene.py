"""One test's directory, clusters, processes, proxies and cgroups, which all end with it."""

import json
import os
import re
import stat
import subprocess
import sys
import tempfile
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO, Self

from rig import BINARY, PATIENCE, eventually

from . import janitor
from .cluster import Cluster
from .proxies import Link, Proxy
from .weights import new_cgroup

# Sandboxes show neither /tmp nor /var/tmp, and other users may not enter the home.
TOP = Path("/var/lib/forklog-scenarios")


@dataclass
class Store:
    """A stand-in store that belongs to no cluster."""

    url: str
    data: Path
    keys_file: Path
    keys: dict[str, str]
    """The `AWS_*` variables."""


class Scene:
    def __init__(self) -> None:
        assert os.geteuid() == 0, "the scenarios need root"
        TOP.mkdir(exist_ok=True)
        self.directory = Path(tempfile.mkdtemp(dir=TOP))
        for directory in (TOP, self.directory):
            directory.chmod(0o755)
        self.cleanup = ExitStack()
        """It unwinds after the clusters have stopped."""
        self._null = self.cleanup.enter_context(_new_null(self.directory))
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("FORKLOG_", "AWS_")) and not name.lower().endswith("_proxy")
        }
        self.environment["XDG_CONFIG_HOME"] = str(self.directory)
        self.environment["DOCKER_CONFIG"] = str(self.directory / "docker")
        words = [sys.executable, "-I", janitor.__file__, BINARY, str(self.directory)]
        self._janitor = subprocess.Popen(
            words, stdin=subprocess.PIPE, env=self.environment, cwd="/", start_new_session=True
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self.cleanup:
            self._janitor.communicate()
        assert self._janitor.returncode == 0, f"{self.directory} was left behind"

    def cluster(self, name: str = "cluster", inside: list[str] | None = None) -> Cluster:
        """One that is not yet up. `inside` is a command that runs each of its commands."""
        made = Cluster(self, self.directory / name, inside or [])
        self._note("cluster", str(made.directory), made.inside)
        self.cleanup.callback(made.http.close)
        return made

    def up(
        self,
        *flags: str,
        servers: int = 1,
        hosts: int = 1,
        shards: int = 1,
        name: str = "cluster",
        env: dict[str, str] | None = None,
    ) -> Cluster:
        """`flags` go to `cluster up`, and `env` to every command of the cluster."""
        has_gvisor = any("runsc" in flag for flag in flags)
        cluster = self.cluster(name, self._own_null() if has_gvisor else None)
        cluster.environment |= env or {}
        sizes = [f"--servers={servers}", f"--hosts={hosts}", f"--shards={shards}"]
        cluster.call("cluster", "up", *sizes, *flags)
        return cluster

    def up_behind_proxy(self, *flags: str, **options: Any) -> tuple[Cluster, Proxy]:
        """All nodes reach the store through the proxy. `cluster faults` does not work there."""
        store = self.store()
        proxy = self.proxy(store.url)
        return self.up(f"--store={proxy.url}/forklog", *flags, env=store.keys, **options), proxy

    def spawn(self, *words: object, is_service: bool = False, **options: Any) -> subprocess.Popen:
        """Starts a process group. It is killed before the clusters stop, or a service after."""
        defaults = {"stdin": self._null, "env": self.environment, "cwd": self.directory}
        command = [str(word) for word in words]
        process = subprocess.Popen(command, start_new_session=True, **defaults | options)
        self._note("service" if is_service else "group", process.pid, janitor.start_of(process.pid))
        self.cleanup.callback(_reap, process)
        return process

    def store(self, name: str = "store") -> Store:
        data, keys, log = (self.directory / f"{name}{end}" for end in ("", ".keys", ".log"))
        words = ["store", "--listen=127.0.0.1:0", "--data", data, "--credentials", keys]
        with log.open("w") as output:
            self.spawn(BINARY, *words, is_service=True, stderr=output)
        eventually(lambda: '/forklog"' in log.read_text())
        address = re.findall(r"127\.0\.0\.1:\d+", log.read_text())[0]
        found = re.findall(r"(aws_\w+) = (\S+)", keys.read_text())
        return Store(f"http://{address}", data, keys, {key.upper(): it for key, it in found})

    def proxy(self, url: str) -> Proxy:
        return self.cleanup.enter_context(Proxy(url))

    def link(self, url: str) -> Link:
        return self.cleanup.enter_context(Link(url))

    def cap_memory(self, mib: int, *pids: int) -> Path:
        """Moves processes to a new cgroup with no swap, where their later children start too."""
        group, is_v1 = self.cgroup("memory", *pids)
        limit, swap = ("limit_in_bytes", "swappiness") if is_v1 else ("max", "swap.max")
        (group / f"memory.{limit}").write_text(str(mib << 20))
        with suppress(FileNotFoundError, PermissionError):
            (group / f"memory.{swap}").write_text("0")
        return group

    def cgroup(self, controller: str, *pids: int) -> tuple[Path, bool]:
        """Makes one with no limit yet, and also says whether it is of version 1."""
        group, is_v1 = new_cgroup(controller)
        self._note("cgroup", str(group))
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))
        return group, is_v1

    def _own_null(self) -> list[str]:
        """gVisor changes the owner of a /dev/null that it is given, so it never gets the real one.

        The cluster's mounts are then in a namespace that only its own commands see.
        """
        script = """null=$(mktemp -u -p .); mknod -m 666 $null c 1 3
            mount --bind $null /dev/null; echo; exec sleep infinity"""
        words = ["unshare", "--mount", "--propagation=private", "sh", "-ec", script]
        keeper = self.spawn(*words, is_service=True, stdout=subprocess.PIPE)
        assert keeper.stdout and keeper.stdout.readline()
        return ["nsenter", "--mount", f"--target={keeper.pid}", "env", f"--chdir={self.directory}"]

    def _note(self, *note: object) -> None:
        assert self._janitor.stdin
        os.write(self._janitor.stdin.fileno(), f"{json.dumps(note)}\n".encode())


def _new_null(directory: Path) -> BinaryIO:
    """A null device with no name. gVisor changes the owner of its input, in any namespace."""
    path = directory / "null"
    os.mknod(path, stat.S_IFCHR | 0o666, os.stat(os.devnull).st_rdev)
    try:
        return path.open("rb")
    finally:
        path.unlink()


def _reap(process: subprocess.Popen) -> None:
    for stream in (process.stdin, process.stdout, process.stderr):
        if stream:
            with suppress(OSError):
                stream.close()
    process.wait(PATIENCE)
