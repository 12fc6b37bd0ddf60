"""Stalls in which no program waits, but an output of a sealed lease or a caller's `sync` does."""

import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

import forklog
from harness import Reply, Request, Scene, eventually, promise
from sealed.slow_saves import SAVE, WRITE


def is_pack(request: Request) -> bool:
    return request.method == "PUT" and "/packs/" in request.path


def delay_packs(request: Request) -> None:
    time.sleep(4 * is_pack(request))


def refusing_packs_for(seconds: float) -> Callable[[Request], Reply | None]:
    tries = list[float]()

    def refuse(request: Request) -> Reply | None:
        if not is_pack(request):
            return None
        tries.append(time.monotonic())
        return Reply(503) if tries[-1] < tries[0] + seconds else None

    return refuse


@pytest.mark.parametrize("is_stall", [True, False], ids=["refused save", "slow save"])
def test_only_a_stall_that_holds_back_traffic_interrupts_commands(
    scene: Scene, is_stall: bool
) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        workspace = client.resume(client.create(cluster.image(), sealed=True))
        workspace.write_file("answer", f"{SAVE}; echo saved")
        workspace.exec("sh", "-c", "nc -ll -p 80 -e sh /answer > /dev/null 2>&1 &")
        eventually(lambda: b":80 " in workspace.exec("netstat", "-ltn").stdout)
        bystander = workspace.start("cat")
        with workspace.forward(80) as forward:
            proxy.rule = refusing_packs_for(4) if is_stall else delay_packs
            with socket.create_connection(("127.0.0.1", forward.port)) as connection:
                assert connection.recv(100) == b"saved\n"
        ending = pool.submit(lambda: (bystander.write(b"", close=True), bystander.wait()))
        promise(isinstance(ending.exception(), forklog.Interrupted) == is_stall, ending)


def test_a_stall_that_holds_back_only_an_outcome_leaves_it_and_is_told(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    with cluster.client() as client:
        workspace = client.resume(client.create(cluster.image(), sealed=True))
        proxy.rule = refusing_packs_for(4)
        done = workspace.exec("sh", "-c", f"{SAVE}; exit 7", time_limit=3)
        promise(done.returncode == 7 and workspace.exec("true").lease_outage_seconds >= 2)


def test_a_stall_of_a_callers_sync_is_told(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    with cluster.client() as client:
        workspace = client.resume(client.create(cluster.image()))
        workspace.exec("true")
        workspace.sync()
        proxy.rule = refusing_packs_for(5)
        workspace.exec("sh", "-c", WRITE)
        workspace.sync()
        promise(workspace.exec("true").lease_outage_seconds >= 2)
