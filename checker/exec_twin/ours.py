"""The side under test: a lease's container, through the command line or the Python client."""

import json
import subprocess
from pathlib import Path
from random import Random

import forklog

from ..client import HUNG_SECONDS, fresh_key
from ..local_cluster import Cluster
from ..record import Answer
from .command import NOT_STARTED, Command, Result, exited
from .docker_spec import Limits

_OWN_FAILURE = 125
_OUTPUT_BYTES_MAX = 1 << 30


def _failed(kind: str, message: str) -> str:
    return NOT_STARTED if kind == "invalid" else f"{kind}: {message}"


class Ours:
    def __init__(
        self, cluster: Cluster, base: str, limits: Limits, random: Random, *more: str
    ) -> None:
        self._cluster = cluster
        self._random = random
        flags = [f"--cpus={limits.cpus}", f"--memory={limits.memory_bytes}", "--network=none"]
        self._session = cluster.call("create", base, *flags, *more)["session"]
        self._lease: str = cluster.call("resume", self._session)["lease"]
        self._sdk = forklog.Client(cluster=cluster.directory, timeout=HUNG_SECONDS)

    def close(self) -> None:
        self._sdk.close()
        self._cluster.call("delete", self._session, "--force")

    def export(self, directory: Path) -> None:
        """Ends the lease, so that the files are what the store has."""
        self._cluster.call("pause", self._lease)
        self._cluster.call("export", self._session, directory, "--privileged")

    def run(self, command: Command) -> Result:
        return self._random.choice([self._by_command, self._by_sdk])(command)

    def _by_command(self, command: Command) -> Result:
        """`--json` would mix the streams, so the outcome comes from repeating the key with it."""
        words = ["exec", self._lease, f"--key={fresh_key()}", *command.flags, "--", *command.words]
        done, again = (
            subprocess.run(
                [self._cluster.binary, f"--timeout={HUNG_SECONDS}", *flags, *words],
                env=self._cluster.variables,
                input=command.stdin,
                capture_output=True,
                timeout=HUNG_SECONDS,
                check=False,
            )
            for flags in ([], ["--json"])
        )
        told: Answer = json.loads(again.stdout)
        if "error" in told:
            outcome = _failed(told["error"]["kind"], told["error"]["message"])
        else:
            outcome = exited(told["exit"], told.get("out_of_memory", False))
        if done.returncode != told.get("exit", _OWN_FAILURE):
            outcome = f"{exited(done.returncode)}, and then {outcome} for the same key"
        # The command line adds a note of its own to say that memory ran out.
        stderr = b"" if told.get("out_of_memory") else done.stderr
        return Result(outcome, done.stdout, stderr)

    def _by_sdk(self, command: Command) -> Result:
        try:
            done = self._sdk.exec(
                self._lease,
                *command.words,
                stdin=command.stdin,
                user=command.user,
                cwd=command.cwd,
                env=command.env,
                output_limit=_OUTPUT_BYTES_MAX,
            )
        except forklog.ForklogError as error:
            return Result(_failed(error.kind, str(error)))
        outcome = exited(done.returncode, getattr(done, "out_of_memory", False))
        return Result(outcome, done.stdout, done.stderr)
