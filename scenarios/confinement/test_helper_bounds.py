"""A container's network helper takes no more of its host than the lease may, and lets nobody in."""

import subprocess
from pathlib import Path

import pytest

from confinement.test_container_helpers import ANSWERER, ASKER, NEAR, apart  # noqa: F401
from confinement.test_network_guard import start_beside
from harness import TRIGGER, Cluster, Result, eventually, promise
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
CLOSER = f"""import socket
server = socket.create_server(("{NEAR}", 7001))
print(flush=True)
while True:
    server.accept()[0].close()"""
REPEATER = f"""#include <arpa/inet.h>
#include <unistd.h>
int main(void) {{
    struct sockaddr_in to = {{AF_INET, htons(7001), {{inet_addr("{NEAR}")}}}};
    for (int count = 0, byte; count < 1000; count++) {{
        int own = socket(AF_INET, SOCK_DGRAM, 0);
        sendto(own, "?", 1, 0, (void *)&to, sizeof to);
        close(own);
        own = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(own, (void *)&to, sizeof to) || read(own, &byte, 1) || close(own)) return 1;
    }}
}}"""
# It tells the sibling the asker's port, and answers the asker after the sibling has sent.
INTRODUCER = f"""import socket
asked, told = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
asked.bind(("{NEAR}", 5353))
told.bind(("{NEAR}", 5354))
print(flush=True)
asker = asked.recvfrom(9)[1]
told.sendto(asker[1].to_bytes(2, "big"), told.recvfrom(9)[1])
told.recv(9)
asked.sendto(b"answer", asker)"""
SIBLING = f"""#include <arpa/inet.h>
int main(void) {{
    struct sockaddr_in to = {{AF_INET, htons(5354), {{inet_addr("{NEAR}")}}}}, asker = to;
    int own = socket(AF_INET, SOCK_DGRAM, 0);
    sendto(own, "?", 1, 0, (void *)&to, sizeof to);
    recv(own, &asker.sin_port, 2, 0);
    if ({TRIGGER:d}) sendto(own, "sibling", 7, 0, (void *)&asker, sizeof asker);
    sendto(own, "!", 1, 0, (void *)&to, sizeof to);
}}"""


def compiled(program: str) -> str:
    source = Path("program.c").absolute()
    source.write_text(program)
    return f"cc -static -o program {source}"


def test_connections_take_no_memory_past_the_sessions_limit(apart: Cluster) -> None:  # noqa: F811
    start_beside(apart, FLOOD)
    mount = apart.container(compiled(HOARDER), f"--network=out,{NEAR}", "--memory=32m")
    apart.exec(mount, "/program").ok()
    status = Path(f"/proc/{child_of(listening_shim(mount), 'slirp4netns')}/status").read_text()
    kibibytes = int(status.partition("VmHWM:")[2].split()[0])
    promise(kibibytes < 32 << 10, kibibytes)


def test_closed_sockets_cost_a_small_container_no_connection(apart: Cluster) -> None:  # noqa: F811
    start_beside(apart, CLOSER)
    mount = apart.container(compiled(REPEATER), f"--network=out,{NEAR}", "--memory=32m")
    promise(apart.exec(mount, "/program").code == 0)


def test_one_leases_datagrams_leave_ports_for_another(apart: Cluster) -> None:  # noqa: F811
    start_beside(apart, SINK)
    first, second = (apart.container(compiled(ASKER), f"--network=out,{NEAR}") for _ in range(2))
    # The setting belongs to the cluster's own network namespace.
    narrow = "echo 40000 40499 > /proc/sys/net/ipv4/ip_local_port_range"
    subprocess.run([*apart.inside, "sh", "-c", narrow], check=True)
    ask = "/program > /dev/null 2>&1 &"
    apart.exec(first, f"for _ in $(seq {600 if TRIGGER else 6}); do {ask} usleep 2000; done").ok()
    promise(apart.exec(second, "timeout 5 /program").out == "?")


def test_no_datagram_comes_from_an_unlisted_address_of_the_host(apart: Cluster) -> None:  # noqa: F811
    mount = apart.container(compiled(ASKER), f"--network=out,{NEAR}")
    start_beside(apart, ANSWERER)
    promise(apart.exec(mount, "/program").ok().out == "answer")


def test_no_datagram_comes_from_a_sibling_with_the_same_list(apart: Cluster) -> None:  # noqa: F811
    start_beside(apart, INTRODUCER)
    first, second = (
        apart.container(compiled(it), f"--network=out,{NEAR}") for it in (ASKER, SIBLING)
    )
    asker = apart.start("exec", first.lease, "--", "/program")
    apart.exec(second, "/program").ok()
    promise(Result.of(asker).ok().out == "answer")


@pytest.mark.parametrize("run", [Cluster.exec, Cluster.enter], ids=["exec", "enter"])
def test_a_helper_has_no_privilege(apart: Cluster, run) -> None:  # noqa: F811
    start_beside(apart, SINK)
    mount = apart.container(compiled(ASKER), f"--network=out,{NEAR}")
    assert run(apart, mount, "$FORKLOG_WORKSPACE/program").ok().out == "?"
    ours = ["pgrep", f"--ns={apart.pid('host-0')}", "--nslist=net", "-nx", "slirp4netns"]
    status = Path(f"/proc/{int(subprocess.check_output(ours))}/status").read_text()
    facts = {name: rest for name, *rest in map(str.split, status.splitlines())}
    promise("0" not in facts["Uid:"] + facts["Gid:"] + facts["Groups:"], status)
    promise(int(facts["CapPrm:"][0], 16) == 0 and facts["NoNewPrivs:"] == ["1"], status)


def test_a_helper_gets_no_more_cores_than_its_session(apart: Cluster) -> None:  # noqa: F811
    mount = apart.container("", f"--network=out,{NEAR}", "--cpus=0.25")
    table = Path(f"/proc/{child_of(listening_shim(mount), 'slirp4netns')}/cgroup").read_text()
    lines = [line.split(":", 2) for line in table.split()]
    own = {name: path for _, names, path in lines for name in names.split(",")}
    place = f"cpu{own['cpu']}/cpu.cfs_quota_us" if "cpu" in own else f"{own['']}/cpu.max"
    limit = Path(f"/sys/fs/cgroup/{place}")
    promise(limit.read_text().split()[0] == "25000", table)
    apart.call("pause", mount.lease)
    eventually(lambda: not limit.exists())
