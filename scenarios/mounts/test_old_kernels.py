"""What only kernels before Linux 6.18 can get wrong."""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import TRIGGER, Scene, eventually, promise, sh

CLONE = Path(__file__).parents[2]
KERNEL = "/opt/forklog-labs/kernel.deb"


def kernel_tests() -> str:
    """The program with the mount's own tests, which `scripts/test` has built already."""
    if program := os.environ.get("FORKLOG_KERNEL_TESTS"):
        return program
    built = sh("cargo test --workspace --test kernel --no-run --message-format json", CLONE)
    programs = [
        it["executable"] for it in map(json.loads, built.splitlines()) if it.get("executable")
    ]
    (program,) = [it for it in programs if Path(it).name.startswith("kernel-")]
    return program


def loses_a_store(test: str, user: int, times: int = 1, under: str = "") -> bool:
    """Runs one of the mount's own tests on Debian's kernel, which is 6.1 or 6.12."""
    inside = [CLONE / "scripts/on-kernel", KERNEL] * TRIGGER
    # Another user may not be let into the clone, so the program is opened first.
    script = f"{under} prlimit --nice=40 setpriv --reuid={user} --regid={user} --clear-groups"
    script = f'{script} /proc/self/fd/3 "$1" --include-ignored 3<"$0"'
    script = " && ".join([script] * times)
    ran = subprocess.run(
        [*inside, "sh", "-c", script, kernel_tests(), test], capture_output=True, text=True
    )
    assert "a store was lost" in ran.stdout or ran.stdout.count(" 1 passed;") == times, ran
    return ran.returncode != 0


@pytest.mark.parametrize("user", [0, 65534])
def test_a_save_has_the_stores_that_a_truncation_holds_back(user: int) -> None:
    promise(not loses_a_store("a_save_has_the_stores_that_a_truncation_holds_back", user))


def test_a_save_outwaits_a_starved_truncation() -> None:
    promise(not loses_a_store("a_save_outwaits_a_truncation_however_long_it_is_starved", 0))


def test_a_save_outwaits_the_starved_truncation_of_an_unreadable_file() -> None:
    test = "a_save_outwaits_the_starved_truncation_of_an_unreadable_file"
    promise(not loses_a_store(test, 65534))


@pytest.mark.parametrize(("ending", "user"), [("refused", 0), ("killed", 0), ("refused", 65534)])
def test_a_failed_write_undoes_no_store(ending: str, user: int) -> None:
    promise(not loses_a_store(f"a_{ending}_write_undoes_no_store_to_its_page", user))


def test_a_failed_write_undoes_no_store_to_an_unreadable_file() -> None:
    test = "a_refused_write_undoes_no_store_to_an_unreadable_file"
    # On a slow machine a background save can take the store first.
    promise(not loses_a_store(test, 65534, times=8 if TRIGGER else 1))


def test_a_read_after_a_failed_write_waits_only_once() -> None:
    test = "a_read_that_is_repeated_at_once_is_refused_at_once"
    promise(not loses_a_store(test, 0, under="taskset -c 0"))


def test_a_dead_host_fails_the_first_syncfs_and_every_fsync(scene: Scene) -> None:
    # The flag has a host hear the call through a loop device, as it must on those kernels.
    cluster = scene.up(*["--host-arg=--hear-syncfs-by-doorbell"] * TRIGGER)
    mount = cluster.resume()
    root = os.open(mount.path, os.O_RDONLY)
    scene.cleanup.callback(os.close, root)
    # From its first call on, a recent kernel treats such a mount as an old one does.
    assert ctypes.CDLL(None).syncfs(root) == 0
    with cluster.frozen("server-0"):
        (mount.path / "unsaved").write_text("lost")
        os.kill(cluster.pid("host-0"), signal.SIGKILL)

        def is_dead() -> bool:
            with contextlib.suppress(OSError):
                os.statvfs(root)
                return False
            return True

        eventually(is_dead)
    codes = [ctypes.CDLL(None)[call](root) for call in ["syncfs", *["fsync"] * 3]]
    promise(0 not in codes, codes)
