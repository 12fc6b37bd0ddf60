"""A small cluster that belongs to one worker, which may therefore kill its hosts."""

import json
import os
import subprocess
from pathlib import Path

from ..client import CONFLICTS, HUNG_SECONDS, Refused
from ..record import Answer

HOSTS = ("host-0", "host-1")


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        others = {k: v for k, v in os.environ.items() if not k.startswith("FORKLOG_")}
        self._variables = others | {"FORKLOG_CLUSTER": str(directory)}

    def up(self) -> None:
        as_any_user = ["--allow-unheard-syncfs"] if os.geteuid() else []
        self.call("cluster", "up", "--servers=1", "--shards=1", "--hosts=2", *as_any_user)

    def down(self) -> None:
        self.call("cluster", "down", "--purge")

    def call(self, *words: str | Path) -> Answer:
        """Raises `Refused` for any failure but a merge's conflicts."""
        command = [self.binary, "--json", "--timeout", str(HUNG_SECONDS), *words]
        done = subprocess.run(command, env=self._variables, capture_output=True, check=False)
        if done.returncode not in (0, CONFLICTS):
            raise Refused(f"{words}: {done.stdout + done.stderr!r}")
        answer: Answer = json.loads(done.stdout)
        return answer
