"""Every way of asking for a sync shuts the gate, under each runtime and on each file system."""

import re
from pathlib import Path

import pytest

from harness import Scene, promise

SOURCE = Path(__file__).with_name("sync_calls.c")
WAYS = re.findall(r'is\("(.*?)"\)', SOURCE.read_text())
NOT_IN_GVISOR = [it for it in WAYS if it == "O_SYNC-copy" or it.startswith(("RWF_", "aio-"))]


@pytest.mark.parametrize(
    ("runtime", "file_system"), [("runc", "fuse"), ("crun", "overlay"), ("runsc", "fuse")]
)
def test_a_write_is_saved_before_the_outcome_that_follows_its_sync(
    scene: Scene, runtime: str, file_system: str
) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    image = cluster.image(f"cc -static -o program {SOURCE}")
    mount = cluster.resume(cluster.create(image, "--sealed", f"--file-system={file_system}"))
    # On an overlay the first change of an inherited file would itself count as a sync.
    make = "mkdir $way; head -c 4096 /dev/zero > $way/$way; echo > $way/other"
    cluster.exec(mount, f"for way in {' '.join(WAYS)}; do {make}; done; sync -f .").ok()
    for way in WAYS:
        done = cluster.exec(mount, f"cd {way}; /program {way}")
        if runtime == "runsc" and way in NOT_IN_GVISOR:
            promise(done.code == 1, f"{way} was not refused")
            continue
        done.ok()
        promise(cluster.cli("cat", f"{mount.session}@saved", f"work/{way}/{way}")[0] == "x", way)
