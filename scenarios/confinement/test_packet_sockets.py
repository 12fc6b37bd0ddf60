"""What a container may not reach sends it nothing, however it listens."""

import os
import subprocess
import sys
from pathlib import Path

from confinement.test_container_helpers import ANSWERER, NEAR, apart  # noqa: F401
from harness import Cluster, Scene, promise

# It asks once, and then prints the first datagram that a packet socket sees arrive.
LISTENER = f"""#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <unistd.h>
int main(void) {{
    struct sockaddr_in to = {{AF_INET, htons(5353), {{inet_addr("{NEAR}")}}}};
    int own = socket(AF_INET, SOCK_DGRAM, 0), size = 0;
    int all = socket(AF_PACKET, SOCK_DGRAM, htons(ETH_P_IP));
    char packet[999] = {{0}};
    sendto(own, "?", 1, 0, (void *)&to, sizeof to);
    /* A container that is given no packet socket is safe. */
    if (all < 0) return write(1, packet, recv(own, packet, sizeof packet, 0)) < 0;
    while (packet[9] != IPPROTO_UDP) size = recv(all, packet, sizeof packet, 0);
    return write(1, packet + 28, size - 28) < 0;
}}"""


def test_only_listed_addresses_reach_a_packet_socket(scene: Scene, apart: Cluster) -> None:  # noqa: F811
    Path("listen.c").write_text(LISTENER)
    build = f"gcc -static -o bin/listen {scene.directory}/listen.c"
    mount = apart.container(build, f"--network={NEAR}/32")
    answerer = scene.spawn(*apart.inside, sys.executable, "-c", ANSWERER, stdout=subprocess.PIPE)
    assert answerer.stdout and answerer.stdout.readline()
    heard = apart.exec(mount, "listen").ok().out.rstrip("\0")
    assert heard in ("answer", "stranger")
    promise(heard == "answer")


def test_a_listed_address_can_send_much(scene: Scene, apart: Cluster) -> None:  # noqa: F811
    """The filter sees the largest packets that the helper makes."""
    Path("large").write_bytes(os.urandom(32 << 20))
    scene.spawn(*apart.inside, "busybox", "httpd", "-f", "-p", f"{NEAR}:8000")
    mount = apart.container("", f"--network={NEAR}/32")
    fetch = f"until wget -qO large http://{NEAR}:8000/large; do sleep 0.1; done"
    apart.exec(mount, fetch, "--time-limit=100").ok()
    assert (mount.path / "work/large").read_bytes() == Path("large").read_bytes()
