"""A container's network helper takes no more of its host than the lease may, and lets nobody in."""

import subprocess
from pathlib import Path

from confinement.test_container_helpers import ANSWERER, ASKER, NEAR, apart  # noqa: F401
from confinement.test_network_guard import start_beside
from harness import TRIGGER, Cluster, known_issue, promise
from harness.processes import child_of, listening_shim

SINK = f"""import socket, time
sink = socket.socket(type=socket.SOCK_DGRAM)
sink.bind(("{NEAR}", 5353))
print(flush=True)
while True:
    sink.sendto(*sink.recvfrom(9))"""
FLOOD = f"""import socket
server, kept = socket.create_server(("{NEAR}", 7001), backlog=999), []
print(flush=True)
while True:
    kept.append(server.accept()[0])
    kept[-1].sendall(bytes(200_000))"""
HOARDER = f"""#include <arpa/inet.h>
int main(void) {{
    static char data[200000];
    struct sockaddr_in to = {{AF_INET, htons(7001), {{inet_addr("{NEAR}")}}}};
    for (int count = 0; count < {600 if TRIGGER else 6}; count++) {{
        int own = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(own, (void *)&to, sizeof to)) break;
        recv(own, data, sizeof data, MSG_WAITALL);
    }}
}}"""


def compiled(program: str) -> str:
    source = Path("program.c").absolute()
    source.write_text(program)
    return f"cc -static -o program {source}"


@known_issue(
    harm="security",
    text="A container's `slirp4netns` is outside its limits, and takes about 200 KB of the host's"
    " memory for each connection.",
)
def test_connections_take_no_memory_past_the_sessions_limit(apart: Cluster) -> None:  # noqa: F811
    start_beside(apart, FLOOD)
    mount = apart.container(compiled(HOARDER), f"--network=out,{NEAR}", "--memory=32m")
    apart.exec(mount, "/program").ok()
    status = Path(f"/proc/{child_of(listening_shim(mount), 'slirp4netns')}/status").read_text()
    kibibytes = int(status.partition("VmHWM:")[2].split()[0])
    promise(kibibytes < 32 << 10, kibibytes)


@known_issue(
    harm="security",
    text="Each UDP socket that a container has used keeps one of its host's ports for minutes, so"
    " one lease can leave its neighbours' datagrams unanswered.",
)
def test_one_leases_datagrams_leave_ports_for_another(apart: Cluster) -> None:  # noqa: F811
    start_beside(apart, SINK)
    first, second = (apart.container(compiled(ASKER), f"--network=out,{NEAR}") for _ in range(2))
    # The setting belongs to the cluster's own network namespace.
    narrow = "echo 40000 40499 > /proc/sys/net/ipv4/ip_local_port_range"
    subprocess.run([*apart.inside, "sh", "-c", narrow], check=True)
    ask = "/program > /dev/null 2>&1 &"
    apart.exec(first, f"for _ in $(seq {600 if TRIGGER else 6}); do {ask} usleep 2000; done").ok()
    promise(apart.exec(second, "timeout 5 /program").out == "?")


@known_issue(
    harm="security",
    text="A container with `--network out` that has sent a datagram can get datagrams from any"
    " address of its own host, and so from a sibling that may reach that address.",
)
def test_no_datagram_comes_from_an_unlisted_address_of_the_host(apart: Cluster) -> None:  # noqa: F811
    mount = apart.container(compiled(ASKER), f"--network=out,{NEAR}")
    start_beside(apart, ANSWERER)
    promise(apart.exec(mount, "/program").ok().out == "answer")
