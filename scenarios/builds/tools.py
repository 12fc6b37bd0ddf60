"""What the scenarios of builds share."""

import tempfile
import textwrap
from pathlib import Path
from typing import Any

import forklog
from harness import Cluster, Result, eventually, sh


def context(dockerfile: str, script: str = "") -> Path:
    """A new directory with the Dockerfile, and whatever `script` makes there."""
    directory = Path(tempfile.mkdtemp(dir=Path.cwd()))
    (directory / "Dockerfile").write_text(textwrap.dedent(dockerfile).lstrip("\n"))
    sh(f"umask 022\n{script}", directory)
    return directory


def build(cluster: Cluster, directory: Path, *flags: str, name: str = "built") -> Result:
    return cluster.run("--json", "build", directory, f"--name={name}", *flags)


def cached(done: Result) -> list[bool]:
    return [step["cached"] for step in done.ok().json["steps"]]


def stored(cluster: Cluster) -> dict[str, list]:
    """The sessions, the names of the bases, and the instructions of the cached steps."""
    with cluster.client() as client:
        return {
            "sessions": [it.session for it in client.sessions()],
            "bases": [it.name for it in client.bases()],
            "steps": [it.instruction for it in client.build_cache()],
        }


def waiting_step(client: forklog.Client, *earlier: str) -> forklog.models.HolderInfo:
    """The holder of a session that has reached the gate, and has none of the `earlier` leases."""
    found = []

    def is_waiting() -> bool:
        for holder in [it.holder for it in client.sessions() if it.holder]:
            try:
                if holder.lease not in earlier and client.read_file(holder.lease, "/tries"):
                    found.append(holder)
            except (forklog.NotFound, forklog.Fenced):
                continue
        return bool(found)

    eventually(is_waiting)
    return found[0]


GATE = "RUN echo begun >> /tries; until [ -e /go ]; do sleep 0.1; done"
"""A step that waits until the test puts /go into it."""


def request(key: str, dockerfile: str, **more: object) -> dict[str, Any]:
    return {"key": key, "name": "built", "dockerfile": dockerfile, **more}


def follow(cluster: Cluster, call: dict[str, Any]) -> dict[str, Any]:
    """Sends `build` over HTTP until it has an outcome, and gives the `built` or the `error`."""
    answer: dict[str, Any] = {}

    def has_ended() -> bool:
        nonlocal answer
        answer = cluster.post("build", json=call | {"after": answer.get("next")}).json()
        return answer["error"]["kind"] != "unavailable" if "error" in answer else answer["built"]

    eventually(has_ended)
    return answer.get("error") or answer["built"]
