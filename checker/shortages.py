"""Sealed leases that run short of memory, of their quota, and of their host's disk."""

import errno
import os
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import forklog

from .client import PATIENCE_SECONDS, fresh_key
from .containers import SHELL
from .faults import Faults
from .record import Compared
from .sessions import Sessions

SHORT_MEMORY = "writes need little memory"
FULL_QUOTA = "a full quota loses nothing"
QUOTA_MIB = 128

_FILL = "while cat /noise /noise /noise /noise >> /fill 2> /dev/shm/why; do :; done"
_WORK = {
    SHORT_MEMORY: ("for i in $(seq 200); do cat /noise; done > /fill; echo $?", "0"),
    FULL_QUOTA: (f"{_FILL}; grep -m1 -cE 'No space|quota' /dev/shm/why", "1"),
}
"""Each script, and what it prints. Both write more than their container's memory."""


def run_short(sessions: Sessions, root: str) -> None:
    """A shortage is the program's own, a fork has all that it wrote, and a removal ends it."""
    with closing(forklog.Client(timeout=PATIENCE_SECONDS)) as sdk:

        def run(session: str, *scripts: str) -> list[str]:
            lease = sessions.client.ok("resume", session, "--host", sessions.host, key=fresh_key())
            printed = [sdk.exec(lease["lease"], *SHELL, it).stdout.decode() for it in scripts]
            sessions.client.ok("pause", lease["lease"])
            return [it.strip() for it in printed]

        for promise, (script, expected) in _WORK.items():
            [session] = sessions.fork(root, f"--memory={48 << 20}")["children"]
            again = "rm /fill; cp /noise /copy; cmp /noise /copy; echo $?"
            printed, digest = run(session, script, "md5sum /fill")
            found = run(sessions.fork(session)["children"][0], "md5sum /fill", again)
            expected_all = {script: [expected, digest, "0"]}
            sessions.record(Compared(promise, session, expected_all, {script: [printed, *found]}))


def _disk(faults: Faults, host: str) -> Path:
    return faults.cluster / "nodes" / host / "disk"


@contextmanager
def small_disk(faults: Faults, host: str) -> Iterator[None]:
    """Gives the host a disk of its own, which `fill_disk` can fill without harm to the machine."""
    with faults.stopped("host", "kill", [host]):
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=96m", "t", _disk(faults, host)], check=True
        )
    try:
        yield
    finally:
        with faults.stopped("host", "kill", [host]):
            subprocess.run(["umount", "--lazy", _disk(faults, host)], check=True)


def fill_disk(faults: Faults, host: str) -> Path:
    """Returns the file that has taken all the room."""
    disk = _disk(faults, host)
    assert os.path.ismount(disk)
    with (disk / "ballast").open("ab", buffering=0) as ballast:
        try:
            while True:
                ballast.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    return disk / "ballast"
