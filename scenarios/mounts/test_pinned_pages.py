"""A direct read fills a page of a mapping that it pinned some time before."""

import os
import subprocess
import sys
from pathlib import Path

from harness import TRIGGER, Scene, eventually, promise

FILL = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
source = os.open(sys.argv[2], int(sys.argv[3]))
os.fstat(source)
print(flush=True)
input()
mapping[0] = 0
print(flush=True)
try:
    print(os.preadv(source, [mapping], 0))
except OSError:
    print(0)
try:
    mapping.flush()
    print("saved")
except OSError:
    print("refused")
"""


def test_a_pause_waits_for_no_direct_read_and_nothing_vouches_for_it(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    base = cluster.base("head -c 4096 /dev/zero > file; seq 9999 > source")
    mount = cluster.resume(cluster.create(base))
    # Another host's mount is a disk that can be made to wait.
    source = cluster.resume(cluster.create(base), host="host-1").path / "source"
    words = [sys.executable, "-c", FILL, mount.path / "file", source, os.O_DIRECT * TRIGGER]
    program = scene.spawn(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert program.stdin and program.stdout and program.stdout.readline()
    with cluster.frozen("host-1"):
        program.stdin.write(b"\n")
        assert program.stdout.readline()
        eventually(lambda: "_read" in Path(f"/proc/{program.pid}/stack").read_text())
        cluster.call("pause", mount.lease)
    filled = int(program.stdout.readline())
    assert filled == (4096 if TRIGGER else 0)
    promise(program.stdout.readline() == b"refused\n")
    promise(cluster.cli("cat", mount.session, "file") == "\0" * 4096)
