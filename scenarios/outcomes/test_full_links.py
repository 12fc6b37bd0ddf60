"""A command's own reads fill its host's link, and nothing has failed."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    BINARY,
    PATIENCE,
    TRIGGER,
    Cluster,
    Mount,
    Result,
    Scene,
    eventually,
    known_issue,
    promise,
    sh,
    within,
)
from outcomes.test_command_clocks import is_only_timed_out

pytestmark = pytest.mark.usefixtures("ahead_of_others")
READS = "for it in /data/*; do dd if=$it of=/dev/null bs=128k & done; sleep 999"
OTHER_GROUP = ["setpriv", "--regid=4242", "--keep-groups"]
# Only the host is in root's group. Its packets get the class 1:1, and the answers to them 1:2.
RULES = """table ip host {
    chain out {
        type filter hook output priority 0
        meta skgid 0 ct mark set 1 meta priority set 1:1 accept
        ct mark 1 meta priority set 1:2
    }
}"""
FAR = "198.51.100.2"
# A container's connections to this port cross the same link.
TRAFFIC = """table ip containers {
    chain out {
        type filter hook output priority 1
        th dport 8000 meta priority set 1:1
        th sport 8000 meta priority set 1:2
    }
}"""


def up_with_host_apart(scene: Scene, *flags: str, hosts: int = 1) -> Cluster:
    """The cluster has a network of its own, in which its host's packets can be told from others."""
    script = "ip link set lo up mtu 1500 gso_max_segs 1; echo; exec sleep 999"
    words = ["unshare", "--net", "sh", "-ec", script]
    keeper = scene.spawn(*words, is_service=True, stdout=subprocess.PIPE)
    assert keeper.stdout and keeper.stdout.readline()
    inside = ["nsenter", "--net", f"--target={keeper.pid}"]
    subprocess.run([*inside, "nft", "--file", "-"], input=RULES, text=True, check=True)
    cluster = scene.cluster("cluster", inside + OTHER_GROUP)
    # A host that stays in the other group cannot use runc.
    flags = "--runtime=crun" if hosts > 1 else "--runtime=runc", *flags
    cluster.call("cluster", "up", f"--hosts={hosts}", *flags * (hosts > 1))
    cluster.call("cluster", "kill", "host-0")
    up = BINARY, f"--timeout={PATIENCE}", "cluster", "up", *flags
    assert scene.spawn(*inside, *up, env=cluster.environment).wait() == 0
    return cluster


def with_cold_files(scene: Scene) -> tuple[Cluster, Mount]:
    cluster = up_with_host_apart(scene)
    files = "mkdir data; for it in $(seq 16); do head -c 8M /dev/urandom > data/$it; done"
    return cluster, cluster.container(files)


def run_through(
    cluster: Cluster, mount: Mount, kbits: int, queue_seconds: float, script: str, limit: int = 20
) -> Result:
    orders = ["qdisc add dev lo root handle 1: htb"]
    for way in 1, 2:
        orders.append(f"class add dev lo classid 1:{way} htb rate {kbits}kbit quantum 1514")
        queue = int(kbits * 125 * queue_seconds)
        orders.append(f"qdisc add dev lo parent 1:{way} bfifo limit {queue}")
    tc = [*cluster.inside, "tc"]
    if TRIGGER:
        subprocess.run([*tc, "-batch", "-"], input="\n".join(orders), text=True, check=True)
    flags = f"--time-limit={limit}", "--timeout=120"
    caller = cluster.start("--json", "exec", mount.lease, *flags, "--", "sh", "-c", script)
    ending = ThreadPoolExecutor(1).submit(Result.of, caller)
    within(40, ending.done)
    root = json.loads(subprocess.check_output([*tc, "-json", "-stats", "qdisc"]))[0]
    assert root["overlimits"] or not TRIGGER, "the link was never full"
    subprocess.run([*tc, "qdisc", "del", "dev", "lo", "root"], check=TRIGGER)
    return ending.result()


@pytest.mark.parametrize(
    ("kbits", "queue"),
    [(1000, 2), (8000, 0.02), (1000, 0.05)],
    ids=["delays", "drops", "four packets"],
)
def test_own_reads_on_a_hosts_narrow_link_are_no_outage(
    scene: Scene, kbits: int, queue: float
) -> None:
    done = run_through(*with_cold_files(scene), kbits, queue, READS)
    promise(is_only_timed_out(done), done)


def test_a_host_that_knows_its_link_is_narrow_fills_no_queue_however_long(scene: Scene) -> None:
    """Whole reads would hold every call up for half a minute, and the lease would lapse."""
    cluster, mount = with_cold_files(scene)
    cluster.exec(mount, "cat /bin/dd > /dev/null").ok()
    run_through(cluster, mount, 500, 1, READS.replace("*", "1?"), limit=3)
    done = run_through(cluster, mount, 64, 30, READS, limit=12)
    promise(is_only_timed_out(done), done)


def test_own_saves_on_a_hosts_narrow_link_are_no_outage(scene: Scene) -> None:
    cluster = up_with_host_apart(scene)
    script = "dd if=/dev/urandom of=data bs=1M count=60 conv=fsync; sleep 999"
    done = run_through(cluster, cluster.container(), 1000, 0.05, script)
    promise(is_only_timed_out(done), done)


def test_own_output_on_a_hosts_narrow_link_is_no_outage(scene: Scene) -> None:
    cluster = up_with_host_apart(scene)
    script = "head -c 1500000 /dev/zero >&2; sleep 999"
    done = run_through(cluster, cluster.container(), 1000, 2, script, limit=10)
    promise(is_only_timed_out(done), done)


@pytest.mark.parametrize("queue", [2, 0.05], ids=["delays", "four packets"])
def test_own_reads_from_a_peer_on_a_hosts_narrow_link_are_no_outage(
    scene: Scene, queue: float
) -> None:
    cluster = up_with_host_apart(scene, hosts=2)
    session = cluster.create(cluster.image())
    writer = cluster.resume(session, host="host-1")
    sh("mkdir data; for it in $(seq 16); do head -c 8M /dev/urandom > data/$it; done", writer.path)
    cluster.call("pause", writer.lease)
    mount = cluster.resume(session)
    cluster.exec(mount, "cat /bin/dd > /dev/null").ok()
    done = run_through(cluster, mount, 1000, queue, READS)
    promise(is_only_timed_out(done), done)


@known_issue(
    harm="wrong answer",
    text="Nothing paces a container's own network. On a host whose link carries about 1 Mbit/s, a"
    " program's downloads or uploads can make forklog's calls fail, so that its command has no"
    " score.",
)
def test_a_containers_own_traffic_on_a_hosts_narrow_link_is_no_outage(scene: Scene) -> None:
    cluster = up_with_host_apart(scene, "--container-network")
    subprocess.run([*cluster.inside, "ip", "address", "add", FAR, "dev", "lo"], check=True)
    subprocess.run([*cluster.inside, "nft", "--file", "-"], input=TRAFFIC, text=True, check=True)
    sh("truncate -s 100m large; echo text > small", scene.directory)
    scene.spawn(*cluster.inside, "busybox", "httpd", "-f", "-p", f"{FAR}:8000")
    mount = cluster.container("", f"--network={FAR}", "--sealed")
    eventually(lambda: cluster.exec(mount, f"wget -qO- http://{FAR}:8000/small").out)
    script = f"for it in $(seq 64); do wget -qO /dev/null http://{FAR}:8000/large & done; sleep 999"
    # Chance decides whose packets the link drops, and now and then it spares forklog's.
    for _ in range(4 if TRIGGER else 1):
        done = run_through(cluster, mount, 1000, 0.05, script)
        promise(is_only_timed_out(done), done)
