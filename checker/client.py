"""Makes calls through the command line and the SDK, and records each with its answer."""

import json
import subprocess
import time
import uuid
import zlib

from . import sdk
from .record import Answer, Called, Recorder

WAYS = ("command line", sdk.BLOCKING, sdk.ASYNCIO)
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
        self.binary = binary
        self._sdks: dict[str, sdk.Sdk] = {}
        self.recorder = recorder

    def _by_command(
        self, args: tuple[str, ...], key: str | None, timeout: float, group: int | None
    ) -> tuple[int, Answer]:
        command = [self.binary, "--json", "--timeout", str(timeout), *args]
        command += ["--key", key] if key else []
        done = subprocess.run(
            command, capture_output=True, timeout=HUNG_SECONDS, check=False, group=group
        )
        try:
            return done.returncode, json.loads(done.stdout)
        except json.JSONDecodeError:
            message = done.stderr.decode(errors="replace")
            return 1, {"error": {"kind": "not_json", "message": message}}

    def attempt(
        self, *args: str, key: str | None = None, timeout: float = 10, group: int | None = None
    ) -> Called:
        """Goes any way that offers the call, but always the same way for one key.

        A node that the command starts runs under `group`.
        """
        way = WAYS[zlib.crc32((key or fresh_key()).encode()) % len(WAYS) if sdk.offers(args) else 0]
        began = time.monotonic()
        try:
            if way == WAYS[0]:
                code, answer = self._by_command(args, key, timeout, group)
            else:
                if way not in self._sdks:
                    self._sdks[way] = sdk.Sdk(way)
                code, answer = self._sdks[way].start(args, key, timeout).result(HUNG_SECONDS)
        except (subprocess.TimeoutExpired, TimeoutError):
            code, answer = HUNG, {"error": {"kind": "hung"}}
        call = Called(list(args), key, code, answer, began, way)
        # No check reads listings, which are frequent and long, and a token is a secret.
        if code != 0 or args[0] not in ("list", "cluster", "token"):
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
