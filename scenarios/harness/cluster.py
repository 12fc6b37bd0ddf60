"""A local cluster, driven through the command line."""

import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

import rig
from images import busybox_layer, write_image
from rig import BINARY, PATIENCE, sh

if TYPE_CHECKING:
    from .scene import Scene

FILE_SYSTEM = os.environ.get("FORKLOG_TEST_FILE_SYSTEM")
"""With `overlay` or `fuse`, each `container` is of a sealed session that works on that."""


@dataclass
class Result:
    code: int
    out: str
    err: str

    @classmethod
    def of(cls, process: subprocess.Popen, given: bytes | None = None) -> "Result":
        """Waits for it. One that hangs fails the test, and breaks no promise."""
        streams = process.communicate(given, timeout=2 * PATIENCE)
        out, err = ((it or b"").decode(errors="replace") for it in streams)
        return cls(process.returncode, out, err)

    @property
    def json(self) -> dict[str, Any]:
        return json.loads(self.out)

    @property
    def kind(self) -> str:
        """The kind of the error under `--json`, or `ok`."""
        return self.json.get("error", {}).get("kind", "ok")

    def ok(self) -> "Result":
        assert self.code == 0, self
        return self


@dataclass
class Mount:
    session: str
    lease: str
    path: Path


class Cluster(rig.Cluster):
    """The base class adds `client`, `token`, `nodes`, `url` and calls over HTTP."""

    def __init__(self, scene: "Scene", directory: Path, inside: list[str]) -> None:
        super().__init__(directory)
        self.scene, self.inside = scene, inside
        self.environment = scene.environment | {"FORKLOG_CLUSTER": str(directory)}

    def start(self, *words: object, **options: Any) -> subprocess.Popen:
        """Starts `forklog WORDS`, by default with pipes for its output and a patient timeout."""
        is_timed = any(str(word).startswith("--timeout") for word in words)
        patience = [] if is_timed else [f"--timeout={PATIENCE}"]
        defaults = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": self.environment}
        return self.scene.spawn(*self.inside, BINARY, *patience, *words, **defaults | options)

    def run(self, *words: object, given: bytes | None = None, **options: Any) -> Result:
        """Runs it to its end, with `given` as its input. It may fail."""
        stdin = {} if given is None else {"stdin": subprocess.PIPE}
        return Result.of(self.start(*words, **stdin | options), given)

    def cli(self, *words: object) -> str:
        return self.run(*words).ok().out.strip()

    def call(self, *words: object) -> dict[str, Any]:
        """Runs it with `--json`. It must succeed."""
        return self.run("--json", *words).ok().json

    def exec(self, mount: Mount, script: str, *flags: object, **options: Any) -> Result:
        return self.run("exec", mount.lease, *flags, "--", "sh", "-c", script, **options)

    def enter(self, mount: Mount, script: str, *flags: object, **options: Any) -> Result:
        return self.run("enter", mount.path, *flags, "--", "sh", "-c", script, **options)

    def base(self, script: str = "echo first > file", *flags: str) -> str:
        """Imports what `script` makes in an empty directory."""
        tree = self._new_directory()
        sh(script, tree)
        return self.call("import", tree, *flags)["base"]

    def image(self, script: str = "", *flags: str, **config: object) -> str:
        """Imports busybox with the users root and ann, after `script` has run in its root."""
        return self.call("import", "--oci", self.layout(script, **config), *flags)["base"]

    def layout(self, script: str = "", **config: object) -> Path:
        top = self._new_directory()
        layer = busybox_layer(top)
        sh(f"umask 022\n{script}\ntar cf {layer} .", top / "root")
        defaults = {"Env": ["PATH=/bin"], "WorkingDir": "/work"}
        return write_image(top / "layout", [layer], defaults | config)

    def create(self, base: str | None = None, *flags: str) -> str:
        return self.call("create", base or self.base(), *flags)["session"]

    def resume(self, session: str | None = None, *flags: str, host: str = "host-0") -> Mount:
        session = session or self.create()
        answer = self.call("resume", session, f"--host={host}", *flags)
        # No program can reach a sealed lease's files there, but its shim is found by that path.
        place = self.directory / "mounts" / answer["host"] / answer["lease"] / "files"
        return Mount(session, answer["lease"], Path(answer.get("path", place)))

    def container(self, script: str = "", *limits: str, **config: object) -> Mount:
        """Mounts a new session of a new `image`, and waits for its container to run."""
        sealed = ["--sealed", f"--file-system={FILE_SYSTEM}"] if FILE_SYSTEM else []
        mount = self.resume(self.create(self.image(script, **config), *limits, *sealed))
        check = f"grep -q '^[^ ]* / {FILE_SYSTEM}' /proc/mounts" if FILE_SYSTEM else "true"
        self.exec(mount, check).ok()
        return mount

    def pid(self, node: str) -> int:
        return json.loads((self.directory / "nodes" / node / "process.json").read_text())["pid"]

    def address(self, node: str) -> str:
        layout = json.loads((self.directory / "cluster.json").read_text())
        return f"http://{layout['ip']}:{layout['ports'][node]}"

    def log(self, node: str) -> str:
        return (self.directory / "nodes" / node / "log").read_text(errors="replace")

    def through(self, *urls: str) -> list[str]:
        """The flags that send a command to these addresses, such as a proxy's."""
        return [f"--url={','.join(urls)}", f"--token-file={self.directory / 'token'}"]

    @contextmanager
    def frozen(self, node: str) -> Iterator[None]:
        self.call("cluster", "freeze", node)
        yield
        self.call("cluster", "thaw", node)

    @contextmanager
    def faults(self, *flags: str) -> Iterator[None]:
        self.call("cluster", "faults", *flags)
        yield
        self.call("cluster", "faults")

    def _new_directory(self) -> Path:
        directory = Path(tempfile.mkdtemp(dir=self.scene.directory))
        directory.chmod(0o755)
        return directory
