"""A container's init and its network's helper keep it running and apart, or its caller is told."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, eventually, promise, within
from harness.processes import Marked, line_to_shim

NEAR, FAR = "198.51.100.1", "198.51.100.2"
# It asks once, and then prints the first datagram that arrives.
ASKER = f"""#include <arpa/inet.h>
#include <unistd.h>
int main(void) {{
    struct sockaddr_in to = {{AF_INET, htons(5353), {{inet_addr("{NEAR}")}}}};
    char text[99];
    int own = socket(AF_INET, SOCK_DGRAM, 0);
    sendto(own, "?", 1, 0, (void *)&to, sizeof to);
    return write(1, text, recv(own, text, sizeof text, 0)) < 0;
}}"""
# A stranger speaks first, and the one that was asked answers later.
ANSWERER = f"""import socket, time
asked, stranger = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
asked.bind(("{NEAR}", 5353))
stranger.bind(("{FAR}", 0))
print(flush=True)
asker = asked.recvfrom(9)[1]
if {TRIGGER}:
    stranger.sendto(b"stranger", asker)
time.sleep(2)
asked.sendto(b"answer", asker)"""


@pytest.fixture
def apart(scene: Scene) -> Cluster:
    """A cluster in a network namespace that has only a loopback, with two more addresses."""
    addresses = f"for it in {NEAR} {FAR}; do ip addr add $it/32 dev lo; done"
    script = f"ip link set lo up; {addresses}; echo; exec sleep infinity"
    words = ["unshare", "--net", "sh", "-ec", script]
    keeper = scene.spawn(*words, is_service=True, stdout=subprocess.PIPE)
    assert keeper.stdout and keeper.stdout.readline()
    cluster = scene.cluster(inside=["nsenter", "--net", f"--target={keeper.pid}"])
    cluster.call("cluster", "up", "--hosts=1", "--runtime=runc", "--container-network")
    return cluster


def test_a_caller_hears_of_a_dead_container(cluster: Cluster) -> None:
    mount, service = cluster.container(), Marked("(sleep 999; :) > /dev/null 2>&1 &")
    cluster.run("exec", mount.lease, *service.words).ok()
    init = line_to_shim(service.pids()[0])[-2]
    if TRIGGER:
        os.kill(init, signal.SIGKILL)
        eventually(lambda: not Path(f"/proc/{init}").exists())
        # A command that meets the death itself is rightly interrupted.
        time.sleep(3)
    done = cluster.exec(mount, "ps | grep -q '[s]leep 999'")
    assert done.code in (0, 1, 125), done
    promise(done.code != 1, done)


def test_a_dead_network_helper_is_not_the_commands_doing(scene: Scene, apart: Cluster) -> None:
    Path("page").write_text("text")
    scene.spawn(*apart.inside, "busybox", "httpd", "-f", "-p", f"{NEAR}:8000")
    mount = apart.container("", f"--network=out,{NEAR}")
    fetch = f"timeout 5 wget -qO- http://{NEAR}:8000/page"
    eventually(lambda: apart.exec(mount, fetch).out == "text")
    ours = ["pgrep", f"--ns={apart.pid('host-0')}", "--nslist=net", "-x", "slirp4netns"]
    for pid in subprocess.check_output(ours).split() * TRIGGER:
        os.kill(int(pid), signal.SIGKILL)
        eventually(lambda pid=int(pid): not Path(f"/proc/{pid}/cwd").exists())
    promise(within(8, lambda: apart.exec(mount, fetch).code in (0, 125)))


def test_a_sandboxs_dead_helper_is_not_the_commands_doing(scene: Scene, apart: Cluster) -> None:
    Path("page").write_text("text")
    scene.spawn(*apart.inside, "busybox", "httpd", "-f", "-p", f"{NEAR}:8000")
    mount, fetch = (
        apart.resume(apart.create(None, f"--network=out,{NEAR}")),
        f"timeout 5 busybox wget -qO- http://{NEAR}:8000/page",
    )
    usual = [*apart.inside]
    apart.inside += ["prlimit", "--nofile=256:"]
    eventually(lambda: apart.enter(mount, fetch).out == "text")
    apart.inside = usual
    ours = ["pgrep", f"--ns={apart.pid('host-0')}", "--nslist=net", "-x", "slirp4netns"]
    helper = int(subprocess.check_output(ours))
    # It takes a descriptor for each connection, so it must not keep its caller's soft limit.
    limits = Path(f"/proc/{helper}/limits").read_text().partition("Max open files")[2].split()
    if TRIGGER:
        os.kill(helper, signal.SIGKILL)
        eventually(lambda: not Path(f"/proc/{helper}/cwd").exists())
    promise(apart.enter(mount, fetch).code == (125 if TRIGGER else 0))
    promise(within(30, lambda: apart.enter(mount, fetch).out == "text"))
    promise(limits[0] == limits[1], limits[:2])


def test_only_listed_addresses_reach_a_udp_socket(scene: Scene, apart: Cluster) -> None:
    Path("ask.c").write_text(ASKER)
    build = f"gcc -static -o bin/ask {scene.directory}/ask.c"
    mount = apart.container(build, f"--network={NEAR}/32")
    answerer = scene.spawn(*apart.inside, sys.executable, "-c", ANSWERER, stdout=subprocess.PIPE)
    assert answerer.stdout and answerer.stdout.readline()
    heard = apart.exec(mount, "ask").ok().out
    promise(heard == "answer", heard)


def test_a_sealed_containers_first_datagram_is_answered(scene: Scene, apart: Cluster) -> None:
    """It knows its gateway's address already, so no ARP comes before."""
    Path("ask.c").write_text(ASKER)
    image = apart.image(f"gcc -static -o bin/ask {scene.directory}/ask.c")
    answerer = scene.spawn(*apart.inside, sys.executable, "-c", ANSWERER, stdout=subprocess.PIPE)
    assert answerer.stdout and answerer.stdout.readline()
    mount = apart.resume(apart.create(image, "--sealed", f"--network={NEAR}/32"))
    promise(apart.exec(mount, "timeout 60 ask").out == "answer")
