"""The commands that a workload is made of, each recording what it learns."""

import tempfile
from base64 import b64decode
from contextlib import AbstractContextManager, closing
from pathlib import Path
from random import Random

from . import steps
from .client import UNAVAILABLE, Client, Refused, answer_of, fresh_key
from .files import Directory, without_mount
from .holder import Holder, holding
from .model import Step, Tree, apply
from .record import Answer, Called, Descends, Discarding, Head, Reread, Seen

SHARED = "role=shared"
"""Any worker on any machine may take a session with this label."""
_REREAD = 200


class Sessions:
    """The sessions of one run, from beside one host."""

    def __init__(self, client: Client, run: str, host: str) -> None:
        self.client = client
        self.record = client.recorder.add
        self.host = host
        self._label = f"checker={run}"
        self.private = f"role={fresh_key()}"
        """The label of sessions that only this worker uses."""
        self._listed: set[str] = set()
        self._bases: list[str] = []

    def labelled(self, *labels: str) -> list[str]:
        return [word for label in (self._label, *labels) for word in ("--label", label)]

    def find(self, *labels: str) -> list[Answer]:
        found: list[Answer] = self.client.ok("list", *self.labelled(*labels))["sessions"]
        for about in found:
            if about["session"] not in self._listed:
                self._listed.add(about["session"])
                parent = about["parent"] or {"session": about["base"], "position": 0}
                self.record(Descends(about["session"], parent["session"], parent["position"]))
        return found

    def start_family(self, random: Random) -> None:
        """Imports a small base, and makes a shared session from it."""
        tree: Tree = {}
        with tempfile.TemporaryDirectory() as path, closing(Directory(path)) as files:
            fixed = [Step("mkdir", directory) for directory in steps.FIXED]
            for _ in range(80):
                step = fixed.pop(0) if fixed else steps.choose(random, tree)
                files.take(step)
                tree = apply(tree, step)
            _, stamps = files.read()
            base = self.twice("import", path)["base"]
        self.record(Seen(base, 0, tree, stamps=without_mount(stamps)))
        self._bases.append(base)
        self.create(base, SHARED)

    def create(self, base: str, role: str) -> str:
        session: str = self.twice("create", base, *self.labelled(role))["session"]
        self.record(Descends(session, base, 0))
        return session

    def delete_unused_bases(self) -> None:
        self._bases = [base for base in self._bases if self.client.attempt("delete", base).exit]

    def twice(self, *args: str) -> Answer:
        key = fresh_key()
        self.client.ok(*args, key=key)
        return self.client.ok(*args, key=key)

    def resume(self, session: str, *flags: str) -> AbstractContextManager[Holder]:
        args, key = ("resume", session, "--host", self.host, *flags), fresh_key()
        call = self.client.insist(*args, key=key)
        mount = answer_of(call)
        self.record(Head(session, mount["position"], call.began))
        if mount["epoch"] % 4 == 0:
            self.client.attempt(*args, key=key, timeout=1)
        return holding(self.client, mount, call.began)

    def fork(self, at: str, *flags: str, key: str | None = None) -> Answer:
        call = self.client.insist("fork", at, *flags, key=key or fresh_key())
        forked = answer_of(call)
        self._note_head(at, forked["position"], call)
        for child in forked["children"]:
            session = child["session"] if "--resume" in flags else child
            self.record(Descends(session, forked["parent"], forked["position"]))
        return forked

    def fork_one(self, at: str, role: str) -> str:
        """Returns the child as `S@P`."""
        forked = self.fork(at, *self.labelled(role))
        return f"{forked['children'][0]}@{forked['position']}"

    def look(self, at: str) -> None:
        """Reads every file at `S`, `S@saved` or `S@P`, with no mount."""
        for _ in range(10):
            with tempfile.TemporaryDirectory() as path:
                call = self.client.attempt("export", at, path)
                if call.exit == UNAVAILABLE:
                    continue
                session, position = split(answer_of(call)["at"])
                with closing(Directory(path)) as files:
                    tree, stamps = files.read()
                self.record(Seen(session, position, tree, stamps=without_mount(stamps)))
                self._note_head(at, position, call)
                if written := [name for name, node in tree.items() if node.runs]:
                    self._reread(f"{session}@{position}", Path(path), Random().choice(written))
                return
        raise Refused(f"export {at} stayed unavailable")

    def _reread(self, at: str, exported: Path, name: str) -> None:
        data = (exported / name).read_bytes()
        offset = Random().randrange(len(data))
        call = self.client.attempt("cat", at, name, f"--offset={offset}", f"--length={_REREAD}")
        if call.exit == 0:
            same = b64decode(call.answer["data_base64"]) == data[offset : offset + _REREAD]
            self.record(Reread(call.args, same))

    def _note_head(self, at: str, position: int, call: Called) -> None:
        session, _, asked = at.partition("@")
        if not asked.isdigit():
            self.record(Head(session, position, call.began))

    def delete(self, *sessions: str) -> None:
        for session in sessions:
            self.record(Discarding(session, None))
        self.client.ok("delete", *sessions)

    def trim(self, session: str, before: int) -> None:
        self.record(Discarding(session, before))
        self.client.ok("trim", session, "--before", str(before))


def split(at: str) -> tuple[str, int]:
    session, position = at.split("@")
    return session, int(position)
