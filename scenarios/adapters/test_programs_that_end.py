"""mini-swe-agent, SWE-ReX and the blocking client, in threads, in workers and under faults."""

import os
import shlex
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from adapters.test_mini_swe_agent import AGENT
from adapters.test_swe_rex import INSTALL, SERVER
from harness import Cluster, Reply, Request, Scene, eventually, promise
from harness.labs import PYTHON, in_lab, with_programs
from harness.processes import Marked, line_to_shim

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


def add_swe_rex(cluster: Cluster, more: str = "") -> None:
    Path("install.py").write_text(INSTALL)
    script = with_programs("bash") + SERVER.format(
        python=PYTHON, install=Path("install.py").absolute()
    )
    cluster.image(f"{script}\n{more}", "--name=task", Env=["PATH=/bin", "PYTHONHOME=/"])


@pytest.mark.parametrize(
    "fault",
    ["freeze host-0; sleep 5; $0 cluster thaw host-0", "restart server-0"],
    ids=["host", "server"],
)
def test_swe_rex_raises_a_fault_under_a_command(cluster: Cluster, fault: str) -> None:
    add_swe_rex(cluster)
    program = f"""
        import asyncio, forklog, os, subprocess
        from forklog.swe_rex import ForklogDeployment
        from swerex.runtime.abstract import Command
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


DEPLOYED = """
import asyncio, forklog
from forklog.swe_rex import ForklogDeployment
from swerex.runtime.abstract import Command
asyncio.set_event_loop(loop := asyncio.new_event_loop())
loop.run_until_complete((deployment := ForklogDeployment("task", network="none")).start())
def outcome(script):
    try:
        command = Command(command=script, shell=True)
        return loop.run_until_complete(deployment.runtime.execute(command)).exit_code
    except forklog.ForklogError as failure:
        return type(failure).__name__
"""


def test_swe_rex_raises_damage_in_the_store(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mark = os.urandom(64)
    Path("data").write_bytes(os.urandom(4 << 20) + mark + os.urandom(4 << 20))
    add_swe_rex(cluster, f"cp {scene.directory}/data .")

    def damage(request: Request) -> Reply:
        reply = request.forward()
        reply.body = reply.body.replace(mark, bytes(len(mark)))
        return reply

    proxy.rule = damage
    program = 'answer = outcome("cat /data > /dev/null"); asyncio.run(deployment.stop())'
    promise((answer := in_lab(cluster, DEPLOYED, program)) == "Interrupted", answer)


def test_swe_rex_raises_the_death_of_its_shim(cluster: Cluster) -> None:
    add_swe_rex(cluster)
    daemon = Marked("sleep 999; :")
    program = f"""
        import os, time
        assert outcome({shlex.join(daemon.words[1:])!r} + " > /dev/null 2>&1 &") == 0
        open("started", "w").close()
        while not os.path.exists("killed"):
            time.sleep(0.1)
        answer = outcome("pidof sleep")
        asyncio.run(deployment.stop())"""
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(in_lab, cluster, DEPLOYED, program)
        eventually(lambda: answer.done() or (Path("started").exists() and daemon.pids()))
        os.kill(line_to_shim(daemon.pids()[0])[-1], signal.SIGKILL)
        eventually(lambda: not daemon.pids())
        Path("killed").touch()
    promise(answer.result() == "Interrupted", answer.result())


def test_a_program_that_does_not_stop_its_deployment_exits_and_leaves_no_session(
    cluster: Cluster,
) -> None:
    add_swe_rex(cluster)
    in_lab(cluster, DEPLOYED, "import signal; answer = signal.alarm(60)")
    promise(not cluster.call("list")["sessions"])


def test_a_deployment_reaps_orphans(cluster: Cluster) -> None:
    add_swe_rex(cluster)
    script = """(sleep 999 > /dev/null 2>&1 & echo $! > pid); kill $(cat pid)
        for _ in $(seq 200); do kill -0 $(cat pid) || exit 0; sleep 0.1; done; exit 1"""
    program = f"answer = outcome({script!r}); asyncio.run(deployment.stop())"
    promise((answer := in_lab(cluster, DEPLOYED, program)) == 0, answer)
