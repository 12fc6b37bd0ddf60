"""The commands that a workload is made of, each recording what it learns."""

import tempfile
import time
from base64 import b64decode
from collections.abc import Iterator
from contextlib import AbstractContextManager, closing, contextmanager, suppress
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
        self._run = run
        self.private = f"role={fresh_key()}"
        """The label of sessions that only this worker uses."""
        self._listed: set[str] = set()
        self._bases: list[str] = []

    def unmodelled(self) -> "Sessions":
        """Sessions whose files the model cannot follow, and which the audit therefore skips."""
        return self.apart("unmodelled")

    def apart(self, name: str) -> "Sessions":
        return Sessions(self.client, f"{self._run}-{name}", self.host)

    def anywhere(self) -> "Sessions":
        """Sessions that the cluster places. Every host must be on this machine."""
        return self.on("any")

    def on(self, host: str) -> "Sessions":
        return Sessions(self.client, self._run, host)

    def labelled(self, *labels: str) -> list[str]:
        return [word for label in (f"checker={self._run}", *labels) for word in ("--label", label)]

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
        self._bases.append(self.import_base(random, 80))
        self.create(self._bases[-1], SHARED)

    def import_base(self, random: Random, count: int) -> str:
        tree: Tree = {}
        with tempfile.TemporaryDirectory() as path, closing(Directory(path)) as files:
            fixed = [Step("mkdir", directory) for directory in steps.FIXED]
            for _ in range(count):
                step = fixed.pop(0) if fixed else steps.choose(random, tree)
                files.take(step)
                tree = apply(tree, step)
            _, stamps = files.read()
            base: str = self.twice("import", path)["base"]
        self.record(Seen(base, 0, tree, stamps=without_mount(stamps)))
        return base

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
        return holding(self.mount(session, *flags))

    def mount(self, session: str, *flags: str) -> Holder:
        """Resumes a session, and does not look at its files."""
        args, key = ("resume", session, "--host", self.host, *flags), fresh_key()
        call = self.client.insist(*args, key=key)
        mount = answer_of(call)
        self.record(Head(session, mount["position"], call.began))
        if mount["epoch"] % 4 == 0:
            self.client.attempt(*args, key=key, timeout=1)
        return Holder(self.client, mount, call.began)

    def spawn(self, at: str, count: int, *more: str) -> list[Holder]:
        flags = ["-n", str(count), "--resume", "--host", self.host, *self.labelled(self.private)]
        flags += more
        began = time.monotonic()
        mounts = self.fork(at, *flags)["children"]
        # The first answer may have been lost, and then a child's host too.
        if any(mount.get("ended") for mount in mounts):
            raise Refused(f"a child of {at} ended before its mount was given: {mounts}")
        return [Holder(self.client, mount, began) for mount in mounts]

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

    @contextmanager
    def exported(self, at: str, *flags: str) -> Iterator[tuple[Path, Called]]:
        for _ in range(10):
            with tempfile.TemporaryDirectory() as path:
                call = self.client.attempt("export", at, path, *flags)
                if call.exit != UNAVAILABLE:
                    answer_of(call)
                    yield Path(path), call
                    return
        raise Refused(f"export {at} stayed unavailable")

    def look(self, at: str) -> int:
        """Reads every file at `S`, `S@saved` or `S@P`, with no mount. Returns the position."""
        with self.exported(at) as (path, call):
            session, position = split(call.answer["at"])
            with closing(Directory(str(path))) as files:
                tree, stamps = files.read()
            self.record(Seen(session, position, tree, stamps=without_mount(stamps)))
            self._note_head(at, position, call)
            if written := [name for name, node in tree.items() if node.runs]:
                self._reread(f"{session}@{position}", path, Random().choice(written))
        return position

    def _reread(self, at: str, exported: Path, name: str) -> None:
        data = (exported / name).read_bytes()
        offset = Random().randrange(len(data))
        call = self.client.attempt("cat", at, name, f"--offset={offset}", f"--length={_REREAD}")
        if call.exit == 0:
            same = b64decode(call.answer["data_base64"]) == data[offset : offset + _REREAD]
            self.record(Reread(call.args, same))

    def put(self, lease: str, path: str, data: bytes, *flags: str) -> None:
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(data)
            self.client.ok("put", lease, file.name, path, *flags, key=fresh_key())

    def get(self, lease: str, path: str) -> bytes:
        with tempfile.TemporaryDirectory() as directory:
            self.client.ok("get", lease, path, f"{directory}/file")
            return Path(directory, "file").read_bytes()

    def _note_head(self, at: str, position: int, call: Called) -> None:
        session, _, asked = at.partition("@")
        if not asked.isdigit():
            self.record(Head(session, position, call.began))

    def delete(self, *sessions: str) -> None:
        for session in sessions:
            self.record(Discarding(session, None))
        self.client.ok("delete", *sessions)

    def discard_private(self) -> None:
        """Deletes this worker's own sessions, without reading them."""
        for about in self.find(self.private):
            if about["holder"]:
                self.client.insist("pause", about["holder"]["lease"])
            with suppress(Refused):
                self.delete(about["session"])

    def trim(self, session: str, before: int) -> None:
        self.record(Discarding(session, before))
        self.client.ok("trim", session, "--before", str(before))


def split(at: str) -> tuple[str, int]:
    session, position = at.split("@")
    return session, int(position)
