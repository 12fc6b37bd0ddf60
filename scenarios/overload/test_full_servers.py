"""A server that has no connection left for callers harms only those that have used them up."""

import socket
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx

from harness import TRIGGER, Cluster, Scene, eventually, promise
from harness.loads import Storm

FILES = 516
"""Callers get 226 of these. The host has a few, and a forwarded connection takes two."""


def cramped(scene: Scene) -> Cluster:
    cluster = scene.up("--runtime=runc")
    cluster.inside = ["prlimit", f"--nofile={FILES}"]
    cluster.call("cluster", "restart", "server-0")
    cluster.inside = []
    return cluster


def test_a_full_server_expires_no_lease_that_is_being_renewed(scene: Scene) -> None:
    cluster, is_over = cramped(scene), threading.Event()
    lease = cluster.resume(None, "--ttl=5s").lease
    url, headers = f"{cluster.url}/v1/renew", {"authorization": f"Bearer {cluster.admin_token}"}

    def renew() -> None:
        while not is_over.wait(0.2):
            with suppress(httpx.TransportError), httpx.Client(trust_env=False, timeout=1) as new:
                new.post(url, json={"lease": lease}, headers=headers)

    threading.Thread(target=renew, daemon=True).start()
    scene.cleanup.callback(is_over.set)
    with Storm(cluster, "cluster/status", {}, FILES if TRIGGER else 10):
        eventually(lambda: not TRIGGER or "out of connections" in cluster.log("server-0"))
        time.sleep(9)
    with cluster.client() as client:
        promise((ended := client.show_lease(lease).ended) is None, ended)


def test_idle_forwards_leave_room_for_calls(scene: Scene) -> None:
    cluster = cramped(scene)
    Path("large").write_bytes(bytes(4 << 20))
    session = cluster.create(cluster.image(), "--service=echo=exec nc -ll -p 80 -e cat")
    leases = [it["lease"] for it in cluster.call("fork", session, "-n3", "--resume")["children"]]
    with cluster.client() as client, ExitStack() as held:
        for lease in leases:
            client.exec(lease, "sh", "-c", "until netstat -ltn | grep -q :80; do sleep 0.1; done")
        ports = [client.forward(lease, 80).port for lease in leases]
        with suppress(OSError):
            for port in ports * (50 if TRIGGER else 20):
                link = held.enter_context(socket.create_connection(("127.0.0.1", port), 10))
                link.sendall(b"?")
                link.recv(1)
        # One place may be left, and a stream needs two.
        done = cluster.run("--timeout=10", "put", leases[0], "large", "large")
    promise(done.code == 0, done)
