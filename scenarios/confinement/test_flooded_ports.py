"""However many leases send datagrams, another finds a port."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from confinement.test_container_helpers import ASKER, NEAR, apart
from confinement.test_helper_bounds import SINK, compiled
from confinement.test_network_guard import start_beside
from harness import TRIGGER, Cluster, known_issue, promise

__all__ = ["apart"]


@known_issue(harm="security", text="Thirty-two leases that all flood can use up a host's ports.")
def test_many_leases_datagrams_leave_ports_for_another(apart: Cluster) -> None:
    start_beside(apart, SINK)
    quiet = apart.container(compiled(ASKER), f"--network=out,{NEAR}")
    words = ["fork", quiet.lease, f"-n{36 if TRIGGER else 4}", "--resume"]
    leases = [it["lease"] for it in apart.call(*words)["children"]]
    # The setting belongs to the cluster's own network namespace.
    narrow = "echo 40000 40319 > /proc/sys/net/ipv4/ip_local_port_range"
    subprocess.run([*apart.inside, "sh", "-c", narrow], check=True)
    flood = "for _ in $(seq 12); do timeout 1 /program > /dev/null 2>&1 & done; wait"
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda it: apart.run("exec", it, "--", "sh", "-c", flood).ok(), leases))
    promise(apart.exec(quiet, "timeout 5 /program").out == "?")
