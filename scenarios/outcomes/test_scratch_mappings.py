"""A program fills one column of a matrix that is mapped from a file with no name."""

import signal
import sys

from harness import TRIGGER, Scene, promise

COLUMN = """
import mmap, os, sys
ROWS, ROW = 200_000 if sys.argv[2] == "True" else 20_000, 8192
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
if sys.argv[2] == "True":
    os.unlink(sys.argv[1])
os.ftruncate(file, ROWS * ROW)
matrix = mmap.mmap(file, 0)
for row in range(ROWS):
    matrix[row * ROW] = 1
    if row % 1000 == 0:
        matrix.flush()
"""


def test_a_scratch_mapping_leaves_the_lease(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--unsaved-memory-mib=16")
    mount = cluster.resume()
    code = scene.spawn(sys.executable, "-c", COLUMN, mount.path / "scratch", TRIGGER).wait()
    synced = cluster.run("--json", "sync", mount.lease)
    promise((code, synced.kind) == (-signal.SIGBUS if TRIGGER else 0, "ok"), (code, synced))
