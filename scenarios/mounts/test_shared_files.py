"""Programs that share a file see what each other did to it."""

import os
import subprocess
import sys

from harness import Cluster, Scene, promise

LOOKER = """
import os, sys
print(flush=True)
while True:
    os.stat(sys.argv[1])
"""
LINKER = """
import os, sys
for _ in range(6000):
    os.link("file", sys.argv[1])
    os.unlink(sys.argv[1])
"""
MAPPER = """
import mmap, os, sys
pages = mmap.mmap(os.open("file", os.O_RDWR), 0)
print(flush=True)
input()
pages[0] = 1
print(flush=True)
input()
"""


def test_a_file_that_keeps_its_name_can_always_be_linked(scene: Scene, cluster: Cluster) -> None:
    """The race lies inside the kernel, so it is run thousands of times and cannot be forced."""
    top = cluster.resume().path
    for _ in range(2):
        looker = scene.spawn(sys.executable, "-c", LOOKER, top / "file", stdout=subprocess.PIPE)
        assert looker.stdout and looker.stdout.readline()
    linkers = [scene.spawn(sys.executable, "-c", LINKER, name, cwd=top) for name in "ab"]
    promise([it.wait() for it in linkers] == [0, 0])
    promise((top / "file").stat().st_nlink == 1)


def test_a_past_opener_sees_the_time_of_a_mapped_write(scene: Scene, cluster: Cluster) -> None:
    file = cluster.resume().path / "file"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    mapper = scene.spawn(sys.executable, "-c", MAPPER, cwd=file.parent, **pipes)
    assert mapper.stdin and mapper.stdout and mapper.stdout.readline()
    file.open("r+b").close()
    os.utime(file, (0, 0))
    mapper.stdin.write(b"\n")
    assert mapper.stdout.readline()
    promise(file.stat().st_mtime > 0)
