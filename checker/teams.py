"""The scene in which two new namespaces use the same keys, names and data."""

import tempfile
from base64 import b64decode
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .client import UNAVAILABLE, Client, Refused, answer_of, fresh_key
from .images import Files, sums, write_files
from .record import Answer, Called, Compared
from .sessions import Sessions

NAMESPACES = "namespaces are kept apart"


class _Team:
    def __init__(self, client: Client, directory: Path, files: Files) -> None:
        self._client = client
        self.files = files
        self._token = directory / "token"
        self._source = directory / "source"
        self._source.mkdir(parents=True)
        write_files(self._source, files)
        self._token.write_text(client.ok("token", "--namespace", fresh_key())["token"])

    def call(self, *args: str) -> Called:
        call = self._client.insist(*args, f"--token-file={self._token}")
        if call.exit == UNAVAILABLE:
            raise Refused(f"{args} stayed unavailable")
        return call

    def start(self) -> Answer:
        """Copies of the first call race to have the namespace numbered."""
        args = ("import", str(self._source), "--name=task", "--key=import")
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda words: self.call(*words), [args, ("list",)]))
        base = answer_of(self.call(*args))
        return base | answer_of(self.call("create", "task", "--key=create"))

    def read(self) -> dict[str, list[str]]:
        read = {name: self.call("cat", "task", name).answer for name in self.files}
        return sums({name: b64decode(file.get("data_base64", "")) for name, file in read.items()})

    def clear(self, made: Answer) -> None:
        self.call("delete", made["session"])
        self.call("delete", made["base"])


class Teams:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions
        self._random = random

    def play(self) -> None:
        client, common = self._sessions.client, self._random.randbytes(100_000)
        with tempfile.TemporaryDirectory() as path, ThreadPoolExecutor() as pool:
            one, other = (
                _Team(client, Path(path, name), {"common": common, "own": name.encode()})
                for name in ("one", "other")
            )
            own, foreign = pool.map(_Team.start, (one, other))
            trespasses = [
                ("cat", foreign["session"], "own"),
                ("create", foreign["base"]),
                ("fork", foreign["session"]),
                ("merge", foreign["session"], "--into", own["session"]),
                ("commit", foreign["session"], "--name=stolen"),
                ("delete", foreign["session"], "--force"),
            ]
            found: dict[str, list[str]] = {
                "trespasses": [str(one.call(*args).error) for args in trespasses],
                "list": [about["session"] for about in answer_of(one.call("list"))["sessions"]],
            }
            expected = {"trespasses": ["denied"] * len(trespasses), "list": [own["session"]]}
            other.clear(foreign)
            client.attempt("gc", timeout=3)
            found, expected = found | one.read(), expected | sums(one.files)
            self._sessions.record(Compared(NAMESPACES, f"{own} and {foreign}", expected, found))
            one.clear(own)
