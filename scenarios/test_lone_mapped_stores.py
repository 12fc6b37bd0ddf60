"""A program stores to a mapped file, keeps it mapped, and does nothing else.

Any `sync` on the machine writes the page back and hides the fault, so each test tries many times.
"""

import subprocess
import sys
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, known_issue, promise, within
from harness.filters import HANDING_OVER_LESS, WITHOUT_CACHESTAT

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


def stores_move_mtime(scene: Scene, cluster: Cluster, is_upgraded: bool = False) -> bool:
    mount = cluster.resume(cluster.create(cluster.base(FILES)))
    if is_upgraded:
        cluster.call("cluster", "restart", "host-0", "--keep-mounts")

    def moves(path: Path) -> bool:
        assert path.stat().st_mtime == 1000
        store(scene, path)
        return path.stat().st_mtime != 1000

    return all(moves(mount.path / str(name)) for name in range(TRIES))


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_mapped_store_moves_mtime(scene: Scene, cluster: Cluster, is_upgraded: bool) -> None:
    promise(stores_move_mtime(scene, cluster, is_upgraded))


@known_issue(
    harm="wrong answer",
    text="Before Linux 6.5, a store to a file that stays mapped does not move its `mtime` until it"
    " is written back, so `make` misses the edit.",
)
def test_a_mapped_store_moves_mtime_without_cachestat(scene: Scene) -> None:
    cluster = scene.cluster(inside=WITHOUT_CACHESTAT)
    cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1")
    promise(stores_move_mtime(scene, cluster))


@known_issue(
    harm="wrong answer",
    text="A store moves `mtime` late in a mount that 9e01e68 made, too, and in a file that an"
    " ordinary user's host may not read.",
)
def test_a_mapped_store_moves_mtime_in_an_earlier_releases_mount(scene: Scene) -> None:
    cluster = scene.cluster(inside=HANDING_OVER_LESS)
    cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1")
    promise(stores_move_mtime(scene, cluster, is_upgraded=True))
