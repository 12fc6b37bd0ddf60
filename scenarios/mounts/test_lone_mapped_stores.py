"""A program stores to a mapped file, keeps it mapped, and does nothing else.

Any `sync` on the machine writes the page back and hides the fault, so each test tries many times.
"""

import mmap
import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, promise, within

TRIES = 100 if TRIGGER else 3
STORE = """
import mmap, os, sys, time
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:] = b"new"
if sys.argv[2] == "False":
    mapping.close()
print(flush=True)
time.sleep(600)
"""
FILES = f"for name in $(seq 0 {TRIES}); do printf old > $name; done; touch -d @1000 *"


def store(scene: Scene, path: Path) -> None:
    program = scene.spawn(sys.executable, "-c", STORE, path, TRIGGER, stdout=subprocess.PIPE)
    assert program.stdout and program.stdout.readline()


def test_a_lone_mapped_store_is_saved_within_seconds(scene: Scene, cluster: Cluster) -> None:
    base = cluster.base(FILES)

    def is_saved() -> bool:
        # A mount that has just saved a store looks for more by itself, so each try has a new one.
        mount = cluster.resume(cluster.create(base))
        store(scene, mount.path / "0")
        return within(12, lambda: cluster.cli("cat", f"{mount.session}@saved", "0") == "new")

    promise(all(is_saved() for _ in range(min(TRIES, 20))))


def test_a_mapped_store_moves_mtime(scene: Scene, cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base(FILES)))

    def moves(path: Path) -> bool:
        assert path.stat().st_mtime == 1000
        store(scene, path)
        return path.stat().st_mtime != 1000

    promise(all(moves(mount.path / str(name)) for name in range(TRIES)))


def test_a_program_sees_the_time_of_its_own_store_after_msync(cluster: Cluster) -> None:
    path = cluster.resume(cluster.create(cluster.base(FILES))).path / "0"
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"new"
        mapping.flush()
        promise(path.stat().st_mtime != 1000)


@pytest.mark.parametrize("way", ["exec", "enter"])
def test_a_command_sees_the_time_of_an_earlier_store(
    scene: Scene, cluster: Cluster, way: str
) -> None:
    mount = cluster.resume(cluster.create(cluster.base(FILES)))
    flags = [f"--image={cluster.image()}"] if way == "exec" else []
    for name in "123":
        assert (mount.path / name).stat().st_mtime == 1000
        store(scene, mount.path / name)
        done = getattr(cluster, way)(mount, f"[ {name} -nt 0 ]", *flags)
        promise(done.code == 0, done)


def test_a_store_does_not_undo_a_time_that_is_set_later(scene: Scene, cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base(FILES)))
    for name in "012":
        store(scene, mount.path / name)
        os.utime(mount.path / name, (2000, 2000))
    cluster.call("pause", mount.lease)
    later = cluster.resume(mount.session).path
    assert [(later / name).read_text() for name in "012"] == ["new"] * 3
    promise(all((later / name).stat().st_mtime == 2000 for name in "012"))
