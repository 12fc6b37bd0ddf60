"""Fronts that serve E2B's API, and the SDK's options for them, which name only loopback."""

import os
import re
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from e2b import Sandbox, SandboxException
from rig import PATIENCE, eventually

from .cluster import Cluster

# The SDK runs every command with /bin/bash.
ROOT = """cp /bin/bash bin
ldd /bin/bash | grep -o '/[^ ]*' | xargs cp --parents -L -t .
mkdir -p home/user root
chown 1001:1001 home/user
printf 'root:x:0:0::/root:/bin/bash\\nuser:x:1001:1001::/home/user:/bin/bash\\n' > etc/passwd
printf 'root:x:0:\\nuser:x:1001:\\n' > etc/group"""


@dataclass
class Front:
    cluster: Cluster
    url: str
    key: str
    process: subprocess.Popen | None = None

    @classmethod
    def of(cls, cluster: Cluster) -> "Front":
        """The one that `cluster up --e2b` has started. The cluster gets the template `base`."""
        cluster.image(ROOT, "--name=base", WorkingDir="")
        return cls(cluster, cluster.call("cluster", "status")["e2b"]["url"], cluster.token())

    def another(self, *flags: object, **variables: str) -> "Front":
        secret = self.cluster.directory / "secrets/e2b-secret"
        log = Path(f"front-{os.urandom(4).hex()}.log")
        with log.open("w") as errors:
            words = ["e2b", "--listen=127.0.0.1:0", f"--secret-file={secret}", *flags]
            environment = self.cluster.environment | variables
            process = self.cluster.start(*words, stderr=errors, env=environment)
        eventually(lambda: "url=" in log.read_text() or process.poll() is not None)
        found = re.search(r'url="(.*)"', log.read_text())
        assert found, log.read_text()
        return Front(self.cluster, found[1], self.key, process)

    @property
    def options(self) -> dict[str, Any]:
        addresses = {"api_url": self.url, "sandbox_url": self.url, "domain": "localhost"}
        return addresses | {"api_key": self.key, "request_timeout": PATIENCE}

    def create(self, template: str = "base", **options: Any) -> Sandbox:
        return Sandbox.create(template, **self.options | {"timeout": 3600} | options)

    def connect(self, sandbox: Sandbox, **options: Any) -> Sandbox:
        return Sandbox.connect(sandbox.sandbox_id, **self.options | options)

    def session(self, sandbox: Sandbox) -> dict[str, Any]:
        return self.cluster.call("show", session_of(sandbox))

    def host(self, sandbox: Sandbox) -> str | None:
        return (self.session(sandbox)["holder"] or {}).get("host")


def session_of(sandbox: Sandbox) -> str:
    return "-".join(sandbox.sandbox_id.split("x")[:-1])


def output(sandbox: Sandbox, script: str, **options: Any) -> str:
    return sandbox.commands.run(script, **{"timeout": PATIENCE} | options).stdout


def assert_unscored(call: Callable[[], object]) -> None:
    """A command's failure and every timeout have classes of their own, below this one."""
    with pytest.raises(SandboxException, match="Do not score it") as raised:
        call()
    assert raised.type is SandboxException
