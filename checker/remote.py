"""The scene in which a trainer uses `exec`, `put` and `get`, as it would from another machine.

Every command first appends its key to a file, so the saved file shows how often each one ran.
"""

import hashlib
import tempfile
import time
from base64 import b64decode
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from random import Random

import forklog

from .client import PATIENCE_SECONDS, Refused, answer_of, fresh_key
from .containers import by_command, by_sdk, import_image
from .holder import Holder
from .images import sums
from .record import Answer, Compared, Ran, Tallied
from .sessions import Sessions
from .siblings import CODES

OWN_RESULT = "exec gives the command's result"
WHOLE_ROOT = "a container keeps its image"
PUT_SAVED = "a sync saves a put"
PUT_ONCE = "get gives the last put"

_COMMANDS = 6
_WORK = (
    "true",
    "/busybox sleep 0.3 & wait $! || exit 1",
    "trap 'exit 1' TERM HUP INT; /busybox sleep 1; test -e runs || exit 1",
    'for i in $(/busybox seq 30); do echo $i >$K && [ "$(/busybox cat $K)" = $i ] || exit 1; done',
)
_SUM = "S=$(/busybox sha256sum /data)"
_STREAM_BYTES = 1_500_000
"""More than a host buffers."""
_MARK = "said "
"""Under `--json` the command's output shares a stream with forklog's own notes."""


class Remote:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._client = sessions.client
        self._random = random
        self._sdks = {seconds: forklog.Client(timeout=seconds) for seconds in (1, PATIENCE_SECONDS)}
        self._image: str | None = None
        self._plain: str | None = None
        self._roots: list[str] = []

    def play(self) -> None:
        sessions = self._sessions
        sessions.discard_private()
        self._roots = [root for root in self._roots if not self._delete(root)]
        self._image = self._image or import_image(self._client, {})
        self._plain = self._plain or sessions.import_base(self._random, 4)
        for base, act in ((self._image, self._work), (self._plain, self._lose_image)):
            act(sessions.mount(sessions.create(base, sessions.private)))

    def _delete(self, base: str) -> bool:
        return self._client.insist("delete", base).error in (None, "not_found")

    def _lose_image(self, holder: Holder) -> None:
        """Deletes and collects the base of a container's root, whose files must stay."""
        data = self._random.randbytes(200_000)
        root = import_image(self._client, {"data": data})
        self._roots.append(root)
        said = f"{hashlib.sha256(data).hexdigest()}  /data"
        with ThreadPoolExecutor() as pool:
            first = pool.submit(self._run, holder, WHOLE_ROOT, _SUM, said, root)
            # Half of the deletes come while the host may still be copying the image.
            wait([first], timeout=self._random.choice([None, self._random.uniform(0, 0.3)]))
            self._delete(root)
            self._client.attempt("gc", timeout=3)
            first.result()
        self._run(holder, WHOLE_ROOT, _SUM, said)
        holder.pause()

    def _work(self, holder: Holder) -> None:
        """Runs commands and saves, and then ends the lease under more of them."""
        sessions, random = self._sessions, self._random
        finished: list[str] = []

        def run(script: str) -> None:
            with suppress(Refused):
                finished.append(self._run(holder, OWN_RESULT, script, ""))

        with ThreadPoolExecutor(_COMMANDS) as pool:
            running = pool.map(run, random.choices(_WORK, k=_COMMANDS))
            self._stream(holder)
            data = self._put_twice(holder)
            list(running)
            holder.save(random, "sync")
            saved = list(finished)
            found = {"put": self._saved(holder, "d/put")}
            sessions.record(Compared(PUT_SAVED, holder.lease, sums({"put": data}), sums(found)))

            running = pool.map(run, random.choices(_WORK, k=_COMMANDS))
            time.sleep(random.uniform(0, 1))
            if random.random() < 0.5:
                holder.pause()
                list(running)
                # No command may finish after the pause has begun.
                saved = finished
            else:
                sessions.mount(holder.session, "--takeover").pause()
                list(running)
        runs = Counter(self._saved(holder, "runs").decode().split())
        sessions.record(Tallied(holder.lease, saved, runs))

    def _saved(self, holder: Holder, path: str) -> bytes:
        call = self._client.insist("cat", f"{holder.session}@saved", path)
        return (
            b"missing" if call.error == "not_found" else b64decode(answer_of(call)["data_base64"])
        )

    def _put_twice(self, holder: Holder) -> bytes:
        """The first put is repeated after the second, and must not undo it."""
        sizes = self._random.choices([0, 100, 70_000, 700_000], k=2)
        first, second = map(self._random.randbytes, sizes)
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(first)
            args, key = ("put", holder.lease, file.name, "d/put"), fresh_key()
            self._client.ok(*args, key=key)
            self._sessions.put(holder.lease, "d/put", second)
            self._client.ok(*args, key=key)
        found = {"put": self._sessions.get(holder.lease, "d/put")}
        what = f"{holder.lease} after puts of {sizes} bytes"
        self._sessions.record(Compared(PUT_ONCE, what, sums({"put": second}), sums(found)))
        return second

    def _stream(self, holder: Holder) -> None:
        data, began = self._random.randbytes(_STREAM_BYTES), time.monotonic()
        try:
            done = self._sdks[PATIENCE_SECONDS].exec(holder.lease, "/busybox", "cat", stdin=data)
            outcome = {"exit": done.returncode, "output": sums({"": done.stdout})}
        except forklog.ForklogError as error:
            outcome = {"error": error.kind, "message": str(error)}
        expected = {"exit": 0, "output": sums({"": data})}
        self._sessions.record(Ran(OWN_RESULT, holder.lease, "cat", expected, outcome, began))

    def _run(
        self, holder: Holder, promise: str, work: str, said: str, image: str | None = None
    ) -> str:
        """Runs a command and repeats its key, which it returns. `work` may set `$S` to `said`."""
        key, code = fresh_key(), self._random.choice(CODES)
        script = f'K={key}; echo $K >>runs; {work}; echo "{_MARK}$S"; exit {code}'
        expected = {"exit": code, "output": [_MARK + said]}
        way = self._random.choice([self._by_command, self._by_sdk])
        for repeats in range(2):
            began = time.monotonic()
            while True:
                outcome = way(holder.lease, script, key, image)
                is_unknown = outcome.get("error") == "unavailable"
                if not is_unknown or time.monotonic() > began + PATIENCE_SECONDS:
                    break
                time.sleep(0.1)
            if image and not repeats and outcome.get("error") == "not_found":
                raise Refused(f"{image} was deleted first")
            self._sessions.record(Ran(promise, holder.lease, script, expected, outcome, began))
            if "exit" not in outcome:
                raise Refused(f"exec under {holder.lease}: {outcome}")
        return key

    def _by_command(self, lease: str, script: str, key: str, image: str | None) -> Answer:
        flags = ["--timeout=1", "--key", key, *(["--image", image] if image else [])]
        return _result(*by_command(self._client.binary, lease, script, *flags))

    def _by_sdk(self, lease: str, script: str, key: str, image: str | None) -> Answer:
        return _result(*by_sdk(self._sdks[1], lease, script, key=key, image=image))


def _result(outcome: Answer, output: bytes) -> Answer:
    lines = [it for it in output.decode(errors="replace").splitlines() if it.startswith(_MARK)]
    return outcome | {"output": lines} if "exit" in outcome else outcome
