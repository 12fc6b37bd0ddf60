"""A small cluster that belongs to one worker, which may therefore kill its hosts."""

import argparse
import json
import os
import shutil
import subprocess
from pathlib import Path

from .client import CONFLICTS, HUNG_SECONDS, Refused
from .record import Answer

HOSTS = ("host-0", "host-1")


def program(name: str) -> Path:
    """The type of a flag that names a program."""
    if (found := shutil.which(name)) is None:
        raise argparse.ArgumentTypeError(f"{name} is not a program")
    return Path(found).absolute()


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        others = {k: v for k, v in os.environ.items() if not k.startswith("FORKLOG_")}
        self.variables = others | {"FORKLOG_CLUSTER": str(directory)}

    def up(self, *flags: str) -> None:
        as_any_user = ["--allow-unheard-syncfs"] if os.geteuid() else []
        self.call("cluster", "up", "--shards=1", *flags, *as_any_user)

    def down(self) -> None:
        self.call("cluster", "down", "--purge")

    def call(self, *words: str | Path) -> Answer:
        """Raises `Refused` for any failure but a merge's conflicts."""
        command = [self.binary, "--json", "--timeout", str(HUNG_SECONDS), *words]
        done = subprocess.run(command, env=self.variables, capture_output=True, check=False)
        if done.returncode not in (0, CONFLICTS):
            raise Refused(f"{words}: {done.stdout + done.stderr!r}")
        answer: Answer = json.loads(done.stdout)
        return answer
