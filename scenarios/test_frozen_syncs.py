"""A machine-wide `sync` would wait for other tests' hosts, so it runs only in a virtual machine."""

import shutil
import subprocess

import pytest

from harness import BINARY, TRIGGER, Scene, known_issue, promise
from test_old_kernels import CLONE, KERNEL

GUEST = """
forklog() { "$0" --timeout=120 "$@"; }
export FORKLOG_CLUSTER=/tmp/cluster
cd /tmp; mkdir tree; echo first > tree/file
forklog cluster up --servers=1 --hosts=1 --shards=1 >/dev/null
base=$(forklog --json import tree | jq -r .base)
forklog resume "$(forklog --json create "$base" | jq -r .session)" --host=host-0
sync
[ "$1" = False ] || forklog cluster freeze host-0
(sync; touch returned) &
for _ in $(seq "$2"); do [ -e returned ] || sleep 1; done
[ -e returned ] && echo "sync has returned" || echo "sync is waiting"
forklog cluster thaw host-0
wait
"""


@pytest.mark.heavy
@known_issue(
    harm="crash or hang",
    text="A machine-wide `sync` waits for a frozen host, even if its mounts have nothing to save.",
)
def test_a_machine_wide_sync_waits_for_no_idle_mount(scene: Scene) -> None:
    # The guest has a /tmp of its own, which would hide a program there.
    program = shutil.copy(BINARY, scene.directory)
    words = ["bash", "-ec", GUEST, program, TRIGGER, 10 if TRIGGER else 120]
    # The guest's disk then goes with the scene, however the test ends.
    on_kernel = ["env", f"TMPDIR={scene.directory}", CLONE / "scripts/on-kernel", KERNEL]
    guest = scene.spawn(*on_kernel, *words, stdout=subprocess.PIPE)
    said = guest.communicate()[0].decode()
    assert guest.returncode == 0, said
    promise("sync has returned" in said, said)
