"""A real cluster, run by the binary in FORKLOG_BIN or else by the last debug build."""

import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx

import forklog

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"))
BINARY = os.environ.get("FORKLOG_BIN", str(TARGET / "debug/forklog"))
# It only turns a hang into a failure.
PATIENCE = 120


def sh(script: str, directory: Path) -> bytes:
    return subprocess.check_output(["bash", "-eo", "pipefail", "-c", script], cwd=directory)


def eventually(is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        ours = {k: v for k, v in os.environ.items() if not k.startswith("FORKLOG_")}
        self.environment = {**ours, "FORKLOG_CLUSTER": str(directory)}
        self.environment["FORKLOG_BIN"] = BINARY
        self.environment["XDG_CONFIG_HOME"] = str(directory.parent)
        self.http = httpx.Client(trust_env=False, timeout=PATIENCE)

    def cli(self, *words: object) -> str:
        command = [BINARY, "--timeout", str(PATIENCE), *map(str, words)]
        return subprocess.check_output(command, env=self.environment, text=True).strip()

    def token(self, *flags: str) -> str:
        return self.cli("token", *flags)

    def client(self, *url: str, **options) -> forklog.Client:
        return forklog.Client(*url, cluster=self.directory, **{"timeout": PATIENCE, **options})

    def nodes(self) -> dict[str, dict]:
        status = json.loads(self.cli("cluster", "status", "--json"))
        return {node["name"]: node for node in status["nodes"]}

    @property
    def admin_token(self) -> str:
        return (self.directory / "token").read_text().strip()

    @property
    def url(self) -> str:
        """That of server-0."""
        return (self.directory / "url").read_text().strip().split(",")[0]

    def request(self, method: str, url: str, token: str | None, **request) -> httpx.Response:
        headers = {"authorization": f"Bearer {token}"} if token else {}
        return self.http.request(method, url, headers=headers, **request)

    def get(self, path: str) -> httpx.Response:
        return self.request("GET", self.url + path, self.admin_token).raise_for_status()

    def post(self, name: str, **request) -> httpx.Response:
        return self.request("POST", f"{self.url}/v1/{name}", self.admin_token, **request)


@contextmanager
def running(*flags: str) -> Iterator[Cluster]:
    home = Path(tempfile.mkdtemp(prefix="forklog-test-"))
    cluster = Cluster(home / "cluster")
    # It cleans up when its input closes, which happens even if the tests are killed.
    script = 'cat; "$0" cluster down --purge --timeout 5 && { umount -lq "$1"; rmdir "$1"; }'
    command = ["sh", "-c", script, BINARY, home]
    janitor = subprocess.Popen(
        command, stdin=subprocess.PIPE, env=cluster.environment, start_new_session=True
    )
    with janitor, cluster.http:
        as_any_user = ["--allow-unheard-syncfs"] if os.geteuid() else []
        if not as_any_user:
            # The stand-in syncs each object to a disk that other tests stall, which is an outage.
            sh(f"mount -t tmpfs -o size=8g,mode=700 cluster {home}", home.parent)
        cluster.cli("cluster", "up", *as_any_user, *flags)
        yield cluster
    assert janitor.returncode == 0, f"{home} was left behind"


def kind_of(response: httpx.Response) -> str:
    return "ok" if response.is_success else response.json()["error"]["kind"]
