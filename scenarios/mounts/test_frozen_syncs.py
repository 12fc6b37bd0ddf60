"""A machine-wide `sync` would wait for other tests' hosts, so it runs only in a virtual machine."""

import json
import re
import shutil
import subprocess

import pytest

from harness import BINARY, TRIGGER, Scene, promise
from images import busybox_layer, write_image
from mounts.test_old_kernels import CLONE, KERNEL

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
TWO_HOSTS = """
forklog() { "$0" --timeout=300 --json "$@"; }
lease_on() { forklog resume "$(forklog create "$base" | jq -r .session)" --host=$1 | jq -r .lease; }
export FORKLOG_CLUSTER=/tmp/cluster
cd /tmp
forklog cluster up --servers=1 --hosts=2 --shards=1 --runtime=runc >/dev/null
base=$(forklog import --oci "$3" | jq -r .base)
own=$(lease_on host-1) other=$(lease_on host-1)
forklog exec "$other" -- true
forklog exec "$own" -- sync
lease_on host-0
[ "$1" = False ] || forklog cluster freeze host-0
syncs() { forklog exec "$own" --time-limit="$1" -- sh -c 'echo >&2; sync' 2>began; }
echo "outcome $(syncs "$2" | jq -c .)" &
until [ -s began ]; do sleep 0.1; done
# Another lease of that host calls no `sync`. It outlasts the first one's limit, and gains no time.
forklog exec "$other" --time-limit=15 -- sleep 60 >/dev/null || echo "sleeper $?"
forklog cluster thaw host-0
wait
"""
DAEMONS = (
    TWO_HOSTS.partition("own=")[0]
    + """
by_exec=$(lease_on host-1) by_enter=$(lease_on host-1)
files() { echo "$FORKLOG_CLUSTER/mounts/host-1/$1/files"; }
daemon='(until [ -e /go ]; do sleep 0.2; done; sync) </dev/null >/dev/null 2>&1 &'
forklog exec "$by_exec" -- sh -c "$daemon"
"$0" enter "$by_enter" -- sh -c "${daemon/\\/go/go}"
lease_on host-0
forklog cluster freeze host-0
echo > "$(files "$by_exec")/go"; echo > "$(files "$by_enter")/go"
sleep "$2"
forklog cluster thaw host-0
for lease in "$by_exec" "$by_enter"; do
    echo "outcome $(forklog exec "$lease" -- true | jq -c .)"
done
"""
)


def in_guest(scene: Scene, script: str, *arguments: object) -> str:
    # The guest has a /tmp of its own, which would hide a program there.
    program = shutil.copy(BINARY, scene.directory)
    words = ["bash", "-ec", script, program, *arguments]
    # The guest's disk then goes with the scene, however the test ends.
    on_kernel = ["env", f"TMPDIR={scene.directory}", CLONE / "scripts/on-kernel", KERNEL]
    guest = scene.spawn(*on_kernel, *words, stdout=subprocess.PIPE)
    said = guest.communicate()[0].decode()
    assert guest.returncode == 0, said
    return said


@pytest.mark.heavy
def test_a_machine_wide_sync_waits_until_a_frozen_host_is_thawed(scene: Scene) -> None:
    said = in_guest(scene, GUEST, TRIGGER, 10 if TRIGGER else 120)
    promise(("sync is waiting" if TRIGGER else "sync has returned") in said, said)


@pytest.mark.heavy
def test_a_sync_that_waits_for_another_host_is_not_timed_out(scene: Scene) -> None:
    layout = scene.directory / "layout"
    write_image(layout, [busybox_layer(scene.directory)], {"Env": ["PATH=/bin"]})
    said = in_guest(scene, TWO_HOSTS, TRIGGER, 10 if TRIGGER else 120, layout)
    (outcome,) = map(json.loads, re.findall(r"outcome (\{.*\})", said))
    promise(outcome.get("exit") == 0 and outcome["waited_seconds"] >= 10 * TRIGGER, outcome)
    promise("sleeper 124" in said, said)


@pytest.mark.heavy
def test_a_daemons_sync_that_waits_for_another_host_is_a_stall(scene: Scene) -> None:
    """No command is running meanwhile. One daemon is in a container, and one in a sandbox."""
    layout = scene.directory / "layout"
    write_image(layout, [busybox_layer(scene.directory)], {"Env": ["PATH=/bin"]})
    said = in_guest(scene, DAEMONS, True, 15, layout)
    outcomes = [json.loads(it) for it in re.findall(r"outcome (\{.*\})", said)]
    promise([it.get("lease_outage_seconds", 0) >= 5 for it in outcomes] == [True, True], said)
