"""An import refuses a directory of which it could make no true base."""

import subprocess
import sys
from pathlib import Path

import pytest

from harness import Cluster, Scene, promise, sh

STAMPER = """
import itertools, mmap, os
numbers = memoryview(mmap.mmap(os.open("tree/file", os.O_RDWR), 0)).cast("Q")
for count in itertools.count(1):
    numbers[0] = count
    numbers[-1] = count
    if count == 1:
        print(flush=True)
"""


def test_an_environment_at_the_top_needs_its_path(cluster: Cluster) -> None:
    sh(f"{sys.executable} -m venv --without-pip tree", Path())
    sh("echo '#!/usr/bin/python3' > tree/bin/own", Path())
    promise("--at" in cluster.run("import", "tree").err)
    sh('rm tree/bin/activate*; echo "#!$PWD/tree/bin/python" > tree/bin/pip', Path())
    promise("bin/pip" in cluster.run("import", "tree").err)
    cluster.call("import", "tree", "--at", Path("tree").absolute())


@pytest.mark.parametrize("size", ["3M", "40M"])
def test_a_file_that_is_written_through_a_mapping_is_never_torn(
    scene: Scene, cluster: Cluster, size: str
) -> None:
    sh(f"mkdir tree; head -c {size} /dev/urandom > tree/file", Path())
    stamper = scene.spawn(sys.executable, "-c", STAMPER, stdout=subprocess.PIPE)
    assert stamper.stdout and stamper.stdout.readline()
    done = cluster.run("import", "tree")
    # A writer that had no processor meanwhile leaves a file that can be imported.
    if done.code == 0:
        cluster.call("export", done.out.strip(), "out")
        numbers = memoryview(Path("out/file").read_bytes()).cast("Q")
        promise(numbers[0] - numbers[-1] in (0, 1), (numbers[0], numbers[-1]))
    else:
        promise("file" in done.err and "changed during the import" in done.err, done)
