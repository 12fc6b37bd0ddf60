"""Runs `forklog --json`, and records each command with its answer."""

import json
import subprocess
import time
import uuid

from .record import Answer, Called, Recorder

CONFLICTS = 4
UNAVAILABLE = 5
HUNG = 124
"""Stands for the exit code of a command that the checker gave up on."""
HUNG_SECONDS = 300
PATIENCE_SECONDS = 120
"""Longer than any fault lasts."""


class Refused(Exception):
    """A command did not succeed. The record has the reason, and the checks judge it."""


def fresh_key() -> str:
    return uuid.uuid4().hex


class Client:
    def __init__(self, binary: str, recorder: Recorder) -> None:
        self._binary = binary
        self.recorder = recorder

    def attempt(self, *args: str, key: str | None = None, timeout: float = 10) -> Called:
        command = [self._binary, "--json", "--timeout", str(timeout), *args]
        command += ["--key", key] if key else []
        began = time.monotonic()
        try:
            done = subprocess.run(command, capture_output=True, timeout=HUNG_SECONDS, check=False)
            code, answer = done.returncode, json.loads(done.stdout)
        except subprocess.TimeoutExpired:
            code, answer = HUNG, {"error": {"kind": "hung"}}
        except json.JSONDecodeError:
            message = done.stderr.decode(errors="replace")
            code, answer = done.returncode, {"error": {"kind": "not_json", "message": message}}
        call = Called(list(args), key, code, answer, began)
        # Listings are frequent and long, and no check reads them.
        if code != 0 or not (args[0] == "list" or args[0] == "cluster"):
            self.recorder.add(call)
        return call

    def insist(self, *args: str, key: str | None = None) -> Called:
        """Repeats a command while its outcome is unknown. The first try is cut short early."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        call = self.attempt(*args, key=key, timeout=1)
        began = call.began
        while call.exit == UNAVAILABLE and time.monotonic() < deadline:
            time.sleep(0.1)
            call = self.attempt(*args, key=key)
        # Under a key the answer may be the first try's, and is only as fresh as that.
        call.began = began
        return call

    def ok(self, *args: str, key: str | None = None) -> Answer:
        return answer_of(self.insist(*args, key=key))


def answer_of(call: Called) -> Answer:
    if call.exit != 0:
        raise Refused(f"{' '.join(call.args)}: {call.answer}")
    return call.answer
