"""One lease, as the program in its mount lives it."""

import errno
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle
from random import Random
from threading import Event

from . import steps
from .client import Client, Refused, answer_of
from .files import Directory
from .model import Step, Tree, apply
from .record import Answer, Leased, Left, MountFailed, Planned, ReadBack, Revived, Saved, Seen
from .steps import Scope

SAVES = (
    "fsync",
    "fdatasync",
    "fsync-directory",
    "O_SYNC",
    "O_DSYNC",
    "msync",
    "fsync-while-mapped",
    "syncfs",
    "sync",
)
SURELY_LIVE_SECONDS = 5
"""No lease lapses this soon after its holder has fallen silent."""


class Holder:
    """Each method raises `Refused` once the mount has failed, and no step follows a failure."""

    def __init__(self, client: Client, mount: Answer, began: float) -> None:
        self._client = client
        self._record = client.recorder.add
        self.mount = mount
        self._directory: Directory | None = None
        self._tree: Tree = {}
        self._finished = 0
        self._failed = False
        self.session: str = mount["session"]
        self.lease: str = mount["lease"]
        self.host: str = mount["host"]
        self.path: str = mount["path"]
        granted = (mount["epoch"], mount["position"], mount["host"], began)
        self._record(Leased(self.session, self.lease, *granted))

    @property
    def is_sound(self) -> bool:
        return not self._failed

    @property
    def finished(self) -> int:
        return self._finished

    @property
    def tree(self) -> Tree:
        """What the finished steps have left."""
        return self._tree

    @contextmanager
    def _files(self, doing: str) -> Iterator[Directory]:
        try:
            if self._directory is None:
                self._directory = Directory(self.path)
                if self._directory.lease() != self.lease:
                    raise OSError(errno.EXDEV, "the path leads to another lease's mount")
            yield self._directory
        except OSError as error:
            self._failed = True
            self._record(MountFailed(self.lease, doing, errno.errorcode[error.errno or 0]))
            raise Refused(f"{doing} under {self.lease}: {error}") from error

    def enter(self) -> None:
        with self._files("enter"):
            pass
        with self._files("read") as files:
            self._tree, stamps = files.read()
        self._record(Seen(self.session, self.mount["position"], self._tree, self.lease, stamps))

    def read_back(self) -> None:
        with self._files("read") as files:
            self._record(ReadBack(self.lease, self._finished, *files.read()))

    def work(self, random: Random, count: int, scope: Scope = steps.ANYTHING) -> None:
        plan, tree = [], self._tree
        for _ in range(count):
            plan.append(steps.choose(random, tree, scope))
            tree = apply(tree, plan[-1])
        threads = random.choice([1, 1, 3])
        if random.random() < 0.5:
            self._take(plan, threads=threads)
        else:
            with self._files("close") as files, files.keeping_files_open():
                self._take(plan, threads=threads)

    def work_while_saving(self, random: Random, count: int, scope: Scope) -> None:
        """Has another thread save all the time, so that cuts fall between and inside steps."""
        done = Event()

        def save_until_done() -> None:
            while not done.is_set():
                with self._files("fsync-directory") as files:
                    files.save("fsync", ".")

        with ThreadPoolExecutor() as pool:
            saver = pool.submit(save_until_done)
            try:
                self.work(random, count, scope)
            finally:
                done.set()
            saver.result()

    def _take(self, plan: list[Step], saving: str | None = None, threads: int = 1) -> None:
        """Several threads take the steps by turns, so the order is still known."""
        self._record(Planned(self.lease, plan))
        with ExitStack() as stack:
            others = [stack.enter_context(ThreadPoolExecutor(1)) for _ in range(threads - 1)]
            for step, thread in zip(plan, cycle([None, *others])):
                with self._files(saving or step.op) as files:
                    if thread:
                        thread.submit(files.take, step, saving).result()
                    else:
                        files.take(step, saving)
                self._tree = apply(self._tree, step)
                self._finished += 1

    def save(self, random: Random, how: str) -> None:
        if how == "sync":
            self._save_by_command("sync")
            return
        written = sorted(path for path, node in self._tree.items() if node.runs)
        if not written:
            return
        path, began = random.choice(written), time.monotonic()
        if how in ("O_SYNC", "O_DSYNC"):
            self._take([steps.write(random, self._tree, path)], how)
        elif how in ("msync", "fsync-while-mapped"):
            self._take([steps.store(random, self._tree, path)], how)
        else:
            call, _, on_directory = how.partition("-")
            with self._files(how) as files:
                files.save(call, random.choice(steps.FIXED) if on_directory else path)
        self._record(Saved(self.lease, how, self._finished, began=began))

    def vouch(self, how: str, position: int) -> None:
        """Notes that a call on the bare session got every step, if the lease is still this one."""
        self._save_by_command("sync")
        self._record(Saved(self.lease, how, self._finished, position))

    def _save_by_command(self, command: str) -> int:
        position: int = answer_of(self._client.insist(command, self.lease))["position"]
        self._record(Saved(self.lease, command, self._finished, position))
        return position

    def pause(self) -> int:
        self._close()
        return self._save_by_command("pause")

    def _close(self) -> None:
        if self._directory is not None:
            self._directory.close()
            self._directory = None

    def leave(self) -> None:
        """Walks away, as a preempted program does."""
        self._close()
        self._record(Left(self.lease))

    def give_up(self) -> None:
        """After a failure, asks in each way for a save, which must not be granted falsely."""
        if self._directory is not None:
            began = time.monotonic()
            with suppress(Refused):
                with self._files("fsync-directory") as files:
                    files.save("fsync", ".")
                self._record(Saved(self.lease, "fsync-directory", self._finished, began=began))
        with suppress(Refused):
            self._save_by_command("sync")
        if self._failed and self._directory is not None:
            with suppress(OSError):
                self._directory.touch()
                self._record(Revived(self.lease))
        with suppress(Refused):
            self.pause()


@contextmanager
def holding(holder: Holder) -> Iterator[Holder]:
    try:
        holder.enter()
        yield holder
    except Refused:
        holder.give_up()
        raise
    finally:
        holder.leave()
