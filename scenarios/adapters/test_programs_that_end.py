"""mini-swe-agent, SWE-ReX and the blocking client, in threads, in workers and under faults."""

import os
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from adapters.test_mini_swe_agent import AGENT
from adapters.test_swe_rex import INSTALL, SERVER
from harness import Cluster, promise
from harness.labs import PYTHON, in_lab, with_programs

UNHEALTHY = {"Test": ["CMD", "false"], "Interval": 10**8, "Retries": 1}


def test_mini_swe_agent_heeds_no_health_check(cluster: Cluster) -> None:
    cluster.image(with_programs("bash"), "--name=task", Healthcheck=UNHEALTHY)
    promise(in_lab(cluster, AGENT, "answer = environment.execute({})['returncode']") == 0)


def test_mini_swe_agent_passes_variables_that_dash_drops(cluster: Cluster) -> None:
    script = with_programs("bash", "dash") + "ln -sf dash bin/sh"
    cluster.image(script, "--name=task", Env=["PATH=/bin", "a.b=image", "c-d=image"])
    program = """
        environment.config.env["c-d"] = "given"
        answer = environment.execute({"command": "env"})["output"].split()"""
    promise({"a.b=image", "c-d=given"} <= set(found := in_lab(cluster, AGENT, program)), found)


def test_a_worker_that_cleans_up_leaves_no_session(cluster: Cluster) -> None:
    cluster.image(with_programs("bash"), "--name=task")
    # A worker of `multiprocessing` ends in the same way.
    program = "import os; print(0, flush=True); environment.cleanup(); os._exit(0)"
    in_lab(cluster, AGENT, program)
    promise(not cluster.call("list")["sessions"])


def test_a_program_can_resolve_its_server_as_it_exits(cluster: Cluster) -> None:
    address = urlsplit(cluster.url).hostname
    url = cluster.url.replace(address, "localhost")
    program = f"""
        import atexit, concurrent.futures.thread, forklog, socket
        resolve = socket.getaddrinfo
        socket.getaddrinfo = lambda _, *rest: resolve({address!r}, *rest)
        client = forklog.Client({url!r}, token={cluster.admin_token!r})
        atexit.register(client.delete, answer := {cluster.create()!r})"""
    in_lab(cluster, program)
    promise(not cluster.call("list")["sessions"])


def test_threads_that_begin_together_share_one_loop(cluster: Cluster) -> None:
    program = """
        import asyncio, threading
        from concurrent.futures import ThreadPoolExecutor
        from forklog.blocking import _Facade
        together, make = threading.Barrier(4), asyncio.new_event_loop
        asyncio.new_event_loop = lambda: (together.wait(), make())[1]
        answer = len(set(ThreadPoolExecutor(4).map(lambda _: _Facade(None)._loop, range(4))))"""
    promise(in_lab(cluster, program) == 1)


def test_a_get_that_waits_for_a_pipes_reader_stops_no_other_call(cluster: Cluster) -> None:
    os.mkfifo("pipe")
    with cluster.client() as client, client.resume(cluster.create()) as workspace:
        workspace.write_file("large", data := os.urandom(1 << 20))
        getting = threading.Thread(target=workspace.get, args=("large", Path("pipe").absolute()))
        getting.start()
        time.sleep(1)
        (renewing := threading.Thread(target=client.renew, args=[workspace.lease])).start()
        renewing.join(20)
        was_held_up = renewing.is_alive()
        assert Path("pipe").read_bytes() == data
        getting.join()
    promise(not was_held_up)


@pytest.mark.parametrize(
    "fault",
    ["freeze host-0; sleep 5; $0 cluster thaw host-0", "restart server-0"],
    ids=["host", "server"],
)
def test_swe_rex_raises_a_fault_under_a_command(cluster: Cluster, fault: str) -> None:
    Path("install.py").write_text(INSTALL)
    script = with_programs("bash") + SERVER.format(
        python=PYTHON, install=Path("install.py").absolute()
    )
    cluster.image(script, "--name=task", Env=["PATH=/bin", "PYTHONHOME=/"])
    program = f"""
        import asyncio, forklog, forklog._probes, os, subprocess
        from forklog.swe_rex import ForklogDeployment
        from swerex.runtime.abstract import Command
        # The command's answer then comes before the next probe for certain.
        forklog._probes.PROBE_INTERVAL = 999
        async def main():
            await (deployment := ForklogDeployment("task", network="none")).start()
            lease = deployment.runtime.session.workspace.lease
            script = "touch /begun; until [ -e /go ]; do sleep 0.1; done"
            command = Command(command=script, shell=True)
            running = asyncio.create_task(deployment.runtime.execute(command))
            async with forklog.AsyncClient() as client:
                await client.exec(lease, "sh", "-c", "until [ -e /begun ]; do sleep 0.1; done")
                words = ["sh", "-c", "$0 cluster {fault}", os.environ["FORKLOG_BIN"]]
                await asyncio.to_thread(subprocess.check_call, words)
                await client.write_file(lease, "go", "")
            (outcome,) = await asyncio.gather(running, return_exceptions=True)
            await deployment.stop()
            return isinstance(outcome, forklog.ForklogError) or repr(outcome)
        answer = asyncio.run(main())"""
    promise((answer := in_lab(cluster, program)) is True, answer)
