"""An upgrade of a host cuts no forwarded connection."""

import socket

from harness import TRIGGER, Cluster, promise
from sessions.test_forward_endings import by_command, listening


def test_an_upgrade_waits_for_forwarded_connections(cluster: Cluster) -> None:
    mount, upgrade = listening(cluster, "nc -ll -p 80 -e cat"), ["restart", "host-0"]
    host, port = by_command(cluster, mount, 80).rsplit(":", 1)
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"1")
        assert connection.recv(1) == b"1"
        if TRIGGER:
            refusal = cluster.run("cluster", *upgrade, "--keep-mounts")
            promise("forwarded" in refusal.err, refusal)
        connection.sendall(b"2")
        promise(connection.recv(1) == b"2")
    cluster.call("cluster", *upgrade, "--keep-mounts")
