"""An upgrade of a host cuts no forwarded connection."""

import socket
from contextlib import suppress

from harness import PATIENCE, TRIGGER, Cluster, promise, within
from sessions.test_forward import echoing
from sessions.test_forward_endings import by_command, listening


def test_an_upgrade_waits_for_forwarded_connections(cluster: Cluster) -> None:
    mount, upgrade = listening(cluster, "nc -ll -p 80 -e cat"), ["restart", "host-0"]
    host, port = by_command(cluster, mount, 80).rsplit(":", 1)
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"1")
        assert connection.recv(1) == b"1"
        if TRIGGER:
            refusal = cluster.run("cluster", *upgrade, "--keep-mounts")
            promise(f"forwarded to {mount.lease}" in refusal.err, refusal)
        connection.sendall(b"2")
        promise(connection.recv(1) == b"2")
    cluster.call("cluster", *upgrade, "--keep-mounts")


def test_a_dead_callers_unread_bytes_refuse_no_upgrade(cluster: Cluster) -> None:
    mount = listening(cluster, "nc -ll -p 80 -e sh -c 'head -c 1; exec sleep 999'")
    caller = cluster.start("forward", mount.lease, 80)
    assert caller.stdout
    with echoing(caller.stdout.readline().decode().strip()) as connection:
        connection.settimeout(2)
        with suppress(TimeoutError):
            while True:
                connection.send(bytes(1 << 20))
        caller.kill()
        caller.wait()
    upgrade = ["cluster", "restart", "host-0", "--keep-mounts"]
    promise(within(PATIENCE, lambda: cluster.run(*upgrade).code == 0))
