"""A running sandbox follows its machine's resolver."""

import subprocess
import time
from pathlib import Path

from confinement.test_network_guard import start_beside
from harness import TRIGGER, Scene, promise, within

ANSWER = "198.51.100.2"
RESOLVERS = f"""import select, socket
both = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
for own, address in zip(both, ("127.0.0.53", "127.0.0.1")):
    own.bind((address, 53))
print(flush=True)
record = bytes([192, 12, 0, 1, 0, 1, 0, 0, 0, 9, 0, 4]) + socket.inet_aton("{ANSWER}")
while True:
    for own in select.select(both, [], [])[0]:
        query, peer = own.recvfrom(999)
        is_a = query[-3] == 1
        header = query[:2] + bytes([129, 128, 0, 1, 0, is_a, 0, 0, 0, 0])
        own.sendto(header + query[12:] + record * is_a, peer)"""


def test_a_sandbox_follows_the_resolver_to_another_loopback_address(scene: Scene) -> None:
    (settings := Path("resolv.conf")).write_text("nameserver 127.0.0.53\n")
    script = """ip link set lo up; mount --bind resolv.conf /etc/resolv.conf
        echo; exec sleep infinity"""
    words = ["unshare", "--net", "--mount", "--propagation=private", "sh", "-ec", script]
    keeper = scene.spawn(*words, is_service=True, stdout=subprocess.PIPE)
    assert keeper.stdout and keeper.stdout.readline()
    cluster = scene.cluster(inside=["nsenter", "--net", "--mount", f"--target={keeper.pid}"])
    start_beside(cluster, RESOLVERS)
    cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1")
    mount = cluster.resume()

    def resolves() -> bool:
        return ANSWER in cluster.enter(mount, "RES_OPTIONS=timeout:1 getent ahostsv4 x.test").out

    assert within(30, resolves)
    if TRIGGER:
        settings.write_text("nameserver 127.0.0.1\n")
    # The network's helper remembers the old address for a second.
    time.sleep(2)
    promise(within(3, resolves))
