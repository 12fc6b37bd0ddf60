"""A cluster that an earlier release starts, and that is then upgraded as the manual says."""

import json
import os
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from ..client import HUNG_SECONDS
from ..record import Answer

SERVERS = ("server-0", "server-1")
HOSTS = ("host-0", "host-1", "host-2")


class Failed(Exception):
    def __init__(self, kind: str, message: str) -> None:
        super().__init__(message)
        self.kind = kind


class Site:
    """Clients' calls use `binary`, which is the old program until the upgrade installs the new."""

    def __init__(self, old: Path, new: Path, home: Path) -> None:
        self.binary, self.new, self.home = old, new, home
        ignored = ("FORKLOG_", "AWS_")
        self.variables = {k: v for k, v in os.environ.items() if not k.startswith(ignored)}
        self.variables["XDG_CONFIG_HOME"] = str(home)

    def run(self, *words: object) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [self.binary, *map(str, words)],
            env=self.variables,
            cwd=self.home,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=5 * HUNG_SECONDS,
            check=False,
        )

    def call(self, *words: object, timeout: int = HUNG_SECONDS) -> Answer:
        done = self.run("--json", "--timeout", timeout, *words)
        answer: Answer = json.loads(done.stdout or "{}")
        if done.returncode:
            kind = answer.get("error", {}).get("kind", f"exit {done.returncode}")
            raise Failed(kind, f"{words}: {(done.stdout + done.stderr)[-2000:]!r}")
        return answer

    def has(self, command: str, flag: str = "") -> bool:
        """Whether the installed release has this command, and it this flag."""
        done = self.run(*command.split(), "--help")
        return done.returncode == 0 and flag.encode() in done.stdout

    def is_from_0_7(self) -> bool:
        version = self.run("--version").stdout.split()[1]
        return [int(it) for it in version.split(b".")[:2]] >= [0, 7]

    def start(self) -> None:
        raise NotImplementedError

    def upgrade(self) -> None:
        raise NotImplementedError

    def restart_with_empty_caches(self) -> None:
        raise NotImplementedError

    def stop(self) -> None:
        raise NotImplementedError


class Local(Site):
    """`cluster down` with the old program, and `cluster up` with the new."""

    def start(self) -> None:
        self.variables["FORKLOG_CLUSTER"] = str(self.home / "cluster")
        runtime = ["--host-arg=--runtime=runc"] if self.has("host", "--runtime") else []
        self.call("cluster", "up", f"--hosts={len(HOSTS)}", *runtime)

    def upgrade(self) -> None:
        self.call("cluster", "down")
        self.binary = self.new
        has_runtime = "runc" in (self.home / "cluster/cluster.json").read_text()
        self.call("cluster", "up", *([] if has_runtime else ["--runtime=runc"]))

    def restart_with_empty_caches(self) -> None:
        for node in (*SERVERS, *HOSTS):
            self.call("cluster", "restart", node, "--wipe")

    def stop(self) -> None:
        self.call("cluster", "down", "--purge")


class Deployed(Site):
    """Nodes that are started one by one, on a store that outlives them."""

    def __init__(self, old: Path, new: Path, home: Path) -> None:
        super().__init__(old, new, home)
        self._nodes: dict[str, subprocess.Popen[bytes]] = {}
        self._addresses = {node: _free_address() for node in ("store", *SERVERS, *HOSTS)}
        self._caches = 0
        self._urls = ",".join(f"http://{self._addresses[it]}" for it in SERVERS)
        self.variables["FORKLOG_AUTHORITY"] = str(home / "authority")
        self._store = [
            f"--store=http://{self._addresses['store']}/forklog",
            f"--store-credentials={home}/keys",
        ]

    def start(self) -> None:
        self._spawn("store", self.new, "store", "--data=objects", "--credentials=keys")
        for role in "server", "host":
            self.call("certs", role, "--out", f"{role}-credentials")
        token = self.run("token", "--scope=admin").stdout.decode().strip()
        self.variables |= {"FORKLOG_URL": self._urls, "FORKLOG_TOKEN": token}
        if self.has("init"):
            self.call("init", *self._store)
        self._start_nodes()

    def upgrade(self, while_stopped: Callable[[], None] = lambda: None) -> None:
        is_before_addresses = not self.is_from_0_7()
        for host in HOSTS:
            self.call("cluster", "drain", host, "--pause")
        self._stop_nodes()
        while_stopped()
        self.binary = self.new
        if is_before_addresses:
            self.call("init", "--adopt", *self._store)
        self._start_nodes()

    def restart_with_empty_caches(self) -> None:
        self._stop_nodes()
        self._caches += 1
        self._start_nodes()

    def stop(self) -> None:
        self._stop_nodes()
        self._end("store")

    def _start_nodes(self) -> None:
        for name in SERVERS:
            flags = f"--name={name}", "--credentials=server-credentials", "--gc-delay=2s"
            self._spawn(name, self.binary, "server", *flags, *self._store)
        for name in HOSTS:
            own = f"--mount-dir={name}/mounts", f"--cache-dir={name}/cache-{self._caches}"
            flags = f"--name={name}", "--credentials=host-credentials", f"--servers={self._urls}"
            runtime = ["--runtime=runc"] if self.has("host", "--runtime") else []
            self._spawn(name, self.binary, "host", *flags, *own, *runtime, *self._store)
        deadline = time.monotonic() + HUNG_SECONDS
        while not all(it.encode() in self.run("cluster", "status").stdout for it in HOSTS):
            assert time.monotonic() < deadline, "the hosts did not join"
            time.sleep(0.2)

    def _stop_nodes(self) -> None:
        for name in (*HOSTS, *SERVERS):
            self._end(name)

    def _spawn(self, name: str, *words: str | Path) -> None:
        address = self._addresses[name]
        with (self.home / f"{name}.log").open("a") as log:
            command = [*words, f"--listen={address}"]
            node = subprocess.Popen(command, env=self.variables, cwd=self.home, stderr=log)
        self._nodes[name] = node
        while not _is_listening(address):
            assert node.poll() is None, f"{name} did not start: see {log.name}"
            time.sleep(0.1)

    def _end(self, name: str) -> None:
        if node := self._nodes.pop(name, None):
            node.terminate()
            node.wait(HUNG_SECONDS)


def _free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def _is_listening(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0
