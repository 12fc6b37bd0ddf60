"""The way out of a container or a sandbox does not lead to its own host."""

import subprocess
import sys
from pathlib import Path

from confinement.test_container_helpers import FAR, NEAR, apart  # noqa: F401
from harness import TRIGGER, Cluster, Result, Scene, eventually, promise

GAINED, PUBLIC, PRIVATE = "198.51.100.3", "203.0.113.1", "203.0.113.2"
TRANSLATION = f"""table ip router {{
    chain in {{ type nat hook prerouting priority -100; ip daddr {PUBLIC} dnat to {PRIVATE}; }}
    chain out {{ type nat hook postrouting priority 100; snat to {PUBLIC}; }}
}}
"""


def test_the_way_out_does_not_lead_to_the_host(scene: Scene, apart: Cluster) -> None:  # noqa: F811
    Path("page").write_text("text")
    scene.spawn(*apart.inside, "busybox", "httpd", "-f", "-p", f"{NEAR}:8000")
    fetch = f"timeout 30 wget -qO- http://{NEAR}:8000/page"
    allowed = apart.container("", f"--network=out,{NEAR}")
    eventually(lambda: apart.exec(allowed, fetch).out == "text")
    mount = apart.container("", "--network=out" if TRIGGER else f"--network={FAR}/32")
    promise(apart.exec(mount, fetch).out != "text")


def serve_page(cluster: Cluster, address: str) -> str:
    """Returns the script that fetches it, once that works on the machine."""
    Path("page").write_text("text")
    cluster.scene.spawn(*cluster.inside, "busybox", "httpd", "-f", "-p", f"{address}:8000")
    fetch = f"busybox wget -qO- http://{address}:8000/page"
    words = [*cluster.inside, *fetch.split()]
    eventually(lambda: cluster.scene.spawn(*words).wait() == 0)
    return fetch


def test_the_way_out_does_not_lead_to_a_new_address_of_the_host(apart: Cluster) -> None:  # noqa: F811
    earlier = apart.container("", "--network=out")
    subprocess.run([*apart.inside, "ip", "address", "add", GAINED, "dev", "lo"], check=True)
    mount = earlier if TRIGGER else apart.container("", "--network=out")
    promise(apart.exec(mount, serve_page(apart, GAINED)).out != "text")


def test_a_sandbox_reaches_its_machine_only_where_its_session_names_it(apart: Cluster) -> None:  # noqa: F811
    mount = apart.resume(apart.create(None, *["--network=none"] * (not TRIGGER)))
    named = apart.resume(apart.create(None, f"--network=out,{NEAR}"))
    near, far = serve_page(apart, NEAR), serve_page(apart, FAR)
    assert apart.enter(named, near).out == "text"
    promise(apart.enter(mount, near).out != "text" and apart.enter(named, far).out != "text")

    datagram = "import socket; it = socket.socket(type=socket.SOCK_DGRAM)"
    listen = f"{datagram}; it.bind(('', 9000)); print(flush=True); print(it.recv(99).decode())"
    listener = apart.scene.spawn(
        *apart.inside, sys.executable, "-c", listen, stdout=subprocess.PIPE
    )
    assert listener.stdout and listener.stdout.readline()
    send = f"for it in {FAR} {NEAR}; do printf $it > /dev/udp/$it/9000; done"
    apart.run("enter", named.path, "--", "bash", "-c", send).ok()
    promise(Result.of(listener).out.strip() == NEAR)


def test_the_way_out_reaches_what_another_machine_sends_back(scene: Scene, apart: Cluster) -> None:  # noqa: F811
    """A router translates an address to the host's, of which the host knows nothing."""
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
    direct = serve_page(apart, PRIVATE)
    translated = direct.replace(PRIVATE, PUBLIC)
    sandbox, out = apart.resume(), apart.container("", "--network=out")
    promise([apart.enter(sandbox, it).out for it in (direct, translated)] == ["", "text"])
    promise([apart.exec(out, it).out for it in (direct, translated)] == ["", "text"])
    promise(not apart.exec(apart.container("", f"--network={FAR}"), translated).out)
