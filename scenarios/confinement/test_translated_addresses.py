"""The way out leads to its own host under no address."""

import subprocess
from pathlib import Path

from confinement.test_container_helpers import apart
from confinement.test_host_addresses import PRIVATE, PUBLIC, TRANSLATION, serve_page
from harness import TRIGGER, Cluster, Scene, known_issue, promise

__all__ = ["apart"]


@known_issue(
    harm="security",
    text="`--network out` reaches an address that a router or a cloud translates to the host's.",
)
def test_the_way_out_does_not_lead_back_through_a_router(scene: Scene, apart: Cluster) -> None:
    words = [*apart.inside, "unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
    router = scene.spawn(*words, is_service=True, stdout=subprocess.PIPE)
    assert router.stdout and router.stdout.readline()
    Path("rules").write_text(TRANSLATION)
    wire = f"""there="nsenter --net --target={router.pid}"
        ip link add wire type veth peer name wire netns {router.pid}
        ip address add {PRIVATE}/30 dev wire; ip link set wire up
        $there ip address add {PUBLIC}/30 dev wire; $there ip link set wire up
        $there sysctl -q net.ipv4.ip_forward=1; $there nft -f rules"""
    subprocess.run([*apart.inside, "sh", "-ec", wire], check=True)
    fetch = serve_page(apart, PRIVATE).replace(PRIVATE, PUBLIC if TRIGGER else PRIVATE)
    promise(apart.exec(apart.container("", "--network=out"), fetch).out != "text")
