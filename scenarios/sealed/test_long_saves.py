"""A sealed command's own long save delays the calls beside it, and fails none."""

import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from adapters.test_harbor_scores import TASK, add_task, agent
from harness import PATIENCE, Request, Result, Scene, promise
from harness.labs import harbor_trial, reward_of
from harness.proxies import Proxy
from harness.streams import rest_of_get

TIMEOUT = 16
# One upload at a time takes over half a minute in all, which is twice the callers' timeout.
LONG_SAVE = "dd if=/dev/urandom of=/file bs=1M count={} conv=fsync status=none"


def narrow(proxy: Proxy) -> threading.Event:
    """Lets packs through at 1 MiB a second. The event is set once the first has passed."""
    turn, is_saving = threading.Lock(), threading.Event()

    def pace(request: Request) -> None:
        if request.method == "PUT" and "/packs/" in request.path:
            with turn:
                time.sleep(len(request.body) / (1 << 20))
            is_saving.set()

    proxy.rule = pace
    return is_saving


def test_a_look_at_the_container_outlasts_its_timeout_while_the_save_advances(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    session = cluster.create(cluster.image(), "--sealed", "--service=db=exec sleep 999")
    lease = cluster.cli("resume", session)
    cluster.cli("exec", lease, "--", "sh", "-c", "echo db > /note")
    is_saving = narrow(proxy)
    writer = cluster.start("exec", lease, "--", *LONG_SAVE.format(36).split())
    assert is_saving.wait(PATIENCE)
    Path("mine").write_text("mine")
    looks = [["services", lease], ["processes", lease], ["get", lease, "/note", "/dev/stdout"]]
    callers = [cluster.start(f"--timeout={TIMEOUT}", *it) for it in looks]
    putter = cluster.start(f"--timeout={TIMEOUT}", "put", lease, "mine", "/mine")
    with (
        cluster.client(timeout=TIMEOUT) as client,
        cluster.client(timeout=TIMEOUT / 2) as hasty,
        ThreadPoolExecutor() as pool,
    ):
        processes = [pool.submit(it.processes, lease) for it in (client, hasty)]
        read = pool.submit(hasty.read_file, lease, "/note")
        written = pool.submit(hasty.write_file, lease, "/new", "new")
        promise([it.name for it in client.services(lease, defer=True).services] == ["db"])
        for found in processes:
            promise("db" in [it.service for it in found.result()])
        promise(read.result() == b"db\n" and written.exception() is None, written)
    for result in map(Result.of, callers):
        promise(result.code == 0 and "db" in result.out, result)
    Result.of(putter).ok()
    Result.of(writer).ok()
    promise(cluster.cli("exec", lease, "--", "cat", "/new", "/mine") == "newmine")


def test_an_agent_whose_save_outlasts_its_timeout_gets_its_zero(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    add_task(cluster, "false")
    narrow(proxy)
    body = f'await environment.exec("{LONG_SAVE.format(42)}; sleep 999")'
    trial = harbor_trial(cluster, f"{TASK}[agent]\ntimeout_sec = 5\n", "", agent(body))
    promise(trial["reward_valid"] and reward_of(trial) == 0, trial["exception_info"])


def test_a_stream_that_opens_during_a_long_save_waits_for_it(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    lease = cluster.cli("resume", cluster.create(cluster.image(), "--sealed"))
    cluster.cli("exec", lease, "--", "truncate", "-s", "1M", "/large")
    version = cluster.post("get", json={"lease": lease, "path": "/large"}).json()["version"]
    is_saving = narrow(proxy)
    writer = cluster.start("exec", lease, "--", *LONG_SAVE.format(20).split())
    assert is_saving.wait(PATIENCE)
    promise(rest_of_get(cluster, lease, version, 0) == (bytes(1 << 20), "ok"))
    Result.of(writer).ok()


def test_forwarded_connections_wait_for_a_save_that_outlasts_every_timeout(scene: Scene) -> None:
    """A server gives a connection's lease 30 s to be confirmed, and the save takes longer."""
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    session = cluster.create(cluster.image(), "--sealed", "--service=echo=nc -ll -p 7 -e cat")
    lease = cluster.cli("resume", session)

    def forward() -> subprocess.Popen:
        return cluster.start(f"--timeout={TIMEOUT}", "forward", lease, 7)

    def connect(forwarder: subprocess.Popen) -> socket.socket:
        assert forwarder.stdout
        address = forwarder.stdout.readline()
        promise(address, "`forward` has given up")
        port = int(address.rsplit(b":", 1)[1])
        return scene.cleanup.enter_context(socket.create_connection(("127.0.0.1", port)))

    def echoes(connection: socket.socket) -> bool:
        connection.settimeout(2 * PATIENCE)
        with suppress(ConnectionError):
            connection.sendall(b"x")
            return connection.recv(1) == b"x"
        return False

    earlier = connect(forward())
    assert echoes(earlier)
    is_saving = narrow(proxy)
    writer = cluster.start("exec", lease, "--", *LONG_SAVE.format(40).split())
    assert is_saving.wait(PATIENCE)
    latecomer = forward()
    meanwhile = scene.cleanup.enter_context(socket.create_connection(earlier.getpeername()))
    answers = [echoes(it) for it in (earlier, meanwhile)]
    promise(all(answers), answers)
    promise(echoes(connect(latecomer)))
    Result.of(writer).ok()
