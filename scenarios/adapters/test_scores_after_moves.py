"""After a move a trial has the score that it would have had, or none."""

from pathlib import Path

import pytest

from adapters.test_harbor_scores import agent
from adapters.test_search_in_trials import HELPERS, SERVICE
from harness import Cluster, Scene, promise, sh
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of, verifier, with_programs

TASK = '[environment]\ndocker_image = "task"\nnetwork_mode = "no-network"\n'
CLUSTER = """
import asyncio, os, subprocess
async def cluster(*words):
    await asyncio.to_thread(subprocess.check_output, [os.environ["FORKLOG_BIN"], "cluster", *words])
async def drain(workspace, deadline="1h"):
    host = workspace.host
    await cluster("drain", host, f"--deadline={deadline}", "--wait")
    await cluster("drain", host, "--undo")
async def until(condition):
    while not condition():
        await asyncio.sleep(0.05)
async def has_begun(workspace):
    while "sleep" not in [it.name for it in await workspace.processes() if not it.service]:
        await asyncio.sleep(0.05)
"""
# The service of a lease is up only once that lease's health check has been tried twice.
HEALTH = "echo >> /tmp/$FORKLOG_LEASE; [ $(wc -l < /tmp/$FORKLOG_LEASE) -gt 1 ]"
IS_UP = "[ $(wc -l < /tmp/$FORKLOG_LEASE) -gt 1 ]"
PAUSE = "await drain(box.workspace, '0s'); await box.workspace.processes()"
SERVED = {"Entrypoint": ["sh", "-c", '(while sleep 1000; do :; done) & exec "$@"', "sh"]}


@pytest.fixture
def pair(scene: Scene) -> Cluster:
    Path("compose.yaml").write_text(SERVICE)
    Path("faults.py").write_text(CLUSTER)
    return scene.up("--runtime=runc", hosts=2)


def harbor_with_carry_on(
    cluster: Cluster, settings: str, body: str, check: str, **config: object
) -> dict:
    cluster.image(with_programs("bash", "tar"), "--name=task", **config)
    cluster.environment["FORKLOG_CARRY_ON"] = "1"
    sh(f"mkdir task; cd task; {verifier(check)}", Path())
    return harbor_trial(cluster, settings, "", agent(f"import faults\n{body}"))


@pytest.mark.parametrize(
    "step",
    [
        "await faults.drain(environment.workspace)",
        "await environment.restore(await environment.checkpoint(), entrypoint=True)",
    ],
    ids=["move", "restore"],
)
def test_each_lease_passes_harbors_health_check(pair: Cluster, step: str) -> None:
    settings = f"{TASK}[environment.healthcheck]\ncommand = {HEALTH!r}\ninterval_sec = 0.1\n"
    trial = harbor_with_carry_on(pair, settings, step, IS_UP, **SERVED)
    promise(trial["reward_valid"] and reward_of(trial) == 1, trial["exception_info"])


def test_an_entrypoint_that_cannot_run_twice_is_not_the_agents_fault(pair: Cluster) -> None:
    once = ["sh", "-c", 'mkdir /data || exit 1; (while sleep 1000; do :; done) & exec "$@"', "sh"]
    body = "await faults.drain(environment.workspace)\nawait environment.exec('true')"
    trial = harbor_with_carry_on(pair, TASK, body, "true", Entrypoint=once)
    promise(trial["exception_info"]["exception_type"] == "RuntimeRequestError", trial)


def test_an_archive_has_only_the_last_try_of_its_tar(pair: Cluster) -> None:
    tar = """case $FORKLOG_LEASE in *-1) echo partial; sleep 999; esac; exec /bin/real-tar "$@" """
    script = "mv /bin/tar /bin/real-tar; echo 42 > /work/answer; touch /bin/tar; chmod +x /bin/tar"
    script += f"; echo '#!/bin/sh\n{tar}' > /bin/tar"
    body = f"""await environment.exec({script!r})
copy = environment.download_dir_with_exclusions(source_dir="/work", target_dir="got", exclude=["x"])
copying = faults.asyncio.create_task(copy)
await faults.has_begun(environment.workspace)
await faults.drain(environment.workspace, "0s")
await copying"""
    trial = harbor_with_carry_on(pair, TASK, body, "true")
    promise(not trial["exception_info"], trial["exception_info"])
    promise(Path("got/answer").read_text() == "42\n")


def test_a_limit_that_a_voided_try_has_eaten_into_gives_no_score(pair: Cluster) -> None:
    pair.image("", "--name=task")
    pair.environment["FORKLOG_CARRY_ON"] = "1"
    program = """
        async def work(state):
            disturbance = own()._session.disturbance
            running = asyncio.create_task(sh(own(), "case $FORKLOG_LEASE in *-1) sleep 999; esac"))
            await has_begun(own().workspace)
            await asyncio.sleep(5)
            await drain(own().workspace, "0s")
            await running
            answer.append(disturbance.held_up)
            disturbance.time_ran_out()
        run(work)"""
    held_up, error = in_lab(pair, INSPECT, HELPERS, CLUSTER, program)
    promise(held_up >= 5 and "time ran out" in str(error), (held_up, error))


def test_a_second_move_waits_for_the_service_too(pair: Cluster) -> None:
    pair.image("", "--name=task", **SERVED, Healthcheck={"Test": ["CMD-SHELL", HEALTH]})
    pair.environment["FORKLOG_CARRY_ON"] = "1"
    program = f"""
        async def work(state):
            workspace = own().workspace
            await drain(workspace)
            script = "case $FORKLOG_LEASE in *-2) sleep 999; esac; {IS_UP} && echo up"
            running = asyncio.create_task(sh(own(), script))
            await until(lambda: workspace.moves)
            await has_begun(workspace)
            await drain(workspace, "0s")
            answer.extend([await running, [bool(it.restarted_services) for it in workspace.moves]])
        run(work)"""
    answer = in_lab(pair, INSPECT, HELPERS, CLUSTER, program)
    promise(answer == ["up", [True, True], None], answer)


def test_a_trial_moves_on_if_its_new_host_dies_during_its_start(pair: Cluster) -> None:
    pair.image("", "--name=task", Entrypoint=["sleep"])
    Path("compose.yaml").write_text(SERVICE.replace("sleep infinity", '"86400"'))
    program = """
        async def work(state):
            session, workspace, first = own()._session, own().workspace, own().workspace.host
            def kill_once(move):
                session.on_move, program = None, os.environ["FORKLOG_BIN"]
                for verb in "kill", "restart":
                    subprocess.check_output([program, "cluster", verb, move.to_host])
            session.on_move = kill_once
            await sh(own(), "echo one > /log")
            await cluster("drain", first, "--deadline=1h")
            await until(lambda: workspace.moves)
            answer.append(await asyncio.wait_for(sh(own(), "cat /log"), 120))
            answer.append([it.cause for it in workspace.moves])
        run(work)"""
    answer = in_lab(pair, INSPECT, HELPERS, CLUSTER, program)
    promise(answer == ["one", ["drained", "host_lost"], None], answer)


def test_a_refused_move_passes_for_no_exit_code(pair: Cluster) -> None:
    pair.image("", "--name=task")
    Path("compose.yaml").write_text("services: {default: {image: task, network_mode: none}}")
    program = """
        async def work(state):
            client = own()._session.client
            call = client._call_saving
            async def refusing(name, *arguments, **options):
                if name == "roll-back":
                    raise forklog.Invalid("no host can take it")
                return await call(name, *arguments, **options)
            client._call_saving = refusing
            await cluster("drain", own().workspace.host, "--pause")
            await asyncio.gather(own().workspace.processes(), return_exceptions=True)
            await own().exec(["true"])
        run(work)"""
    (error,) = in_lab(pair, INSPECT, HELPERS, CLUSTER, program)
    promise("no host can take it" in str(error), error)


@pytest.mark.parametrize(
    "step", ["await drain(box.workspace)", PAUSE, "await box.stop()"], ids=["move", "pause", "stop"]
)
def test_a_stall_that_no_command_has_met_is_not_forgotten(pair: Cluster, step: str) -> None:
    pair.image("", "--name=task")
    program = f"""
        async def work(state):
            (box,) = await own().fork(1)
            await sh(box, "true")
            await own()._session.end()
            await cluster("freeze", box.workspace.host)
            await asyncio.sleep(4)
            await cluster("thaw", box.workspace.host)
            while (await box.workspace.services(defer=True)).lease_outage_seconds < 2:
                await asyncio.sleep(0.1)
            {step}
            await until(lambda: box.workspace.moves or box._session.has_ended)
        run(work)"""
    (error,) = in_lab(pair, INSPECT, HELPERS, CLUSTER, program)
    promise("outages kept it waiting" in str(error), error)


def test_a_limit_that_ends_on_a_dead_host_starts_again_with_its_command(pair: Cluster) -> None:
    steps = [
        'script = "case $FORKLOG_LEASE in *-1) sleep 999; esac; touch /tmp/done"',
        "running = faults.asyncio.create_task(environment.exec(script, timeout_sec=5))",
        "await faults.has_begun(environment.workspace)",
        'await faults.cluster("kill", environment.workspace.host)',
        "await running",
    ]
    body = "\n".join(steps)
    trial = harbor_with_carry_on(pair, TASK, body, "test -e /tmp/done")
    promise(reward_of(trial) == 1 and not trial["exception_info"], trial["exception_info"])
