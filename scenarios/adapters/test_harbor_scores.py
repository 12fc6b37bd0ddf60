"""A Harbor trial gets the reward that Docker would give, or none if forklog disturbed it."""

import glob
import os
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from forklog._disturbance import Disturbance
from forklog._stalls import Delay
from harness import TRIGGER, Cluster, Reply, Request, Scene, eventually, promise, sh
from harness.labs import harbor_trial, reward_of, verifier, with_programs

TOOLS = with_programs("bash", "tar")
TASK = '[environment]\ndocker_image = "task"\nnetwork_mode = "no-network"\n'
# With this an `fsync` waits for the store, and so a task can be made to feel an outage.
WAITING = "--ek=fsync=wait"
AGENT = """import asyncio, os, subprocess, threading
from harbor.agents.nop import NopAgent

def forklog(*words):
    return subprocess.check_output([os.environ["FORKLOG_BIN"], *words])

class Agent(NopAgent):
    async def run(self, instruction, environment, context):
"""


def add_task(cluster: Cluster, check: str, script: str = "", **config: object) -> None:
    cluster.image(TOOLS + script, "--name=task", **config)
    sh(f"mkdir task; cd task; {verifier(check)}", Path())


def agent(body: str) -> str:
    Path("scripted.py").write_text(AGENT + textwrap.indent(textwrap.dedent(body), " " * 8))
    return "scripted:Agent"


def promise_reward(trial: dict, earned: float) -> None:
    """A disturbed trial may also have no valid reward."""
    assert trial["agent_execution"] or trial["step_results"], trial
    reward = reward_of(trial) if trial["reward_valid"] else None
    promise(reward == earned or (TRIGGER and reward is None), (reward, trial["exception_info"]))


def test_steps_before_a_hosts_death_are_not_scored(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    for step, check in {"one": "true", "two": "false"}.items():
        place = f"task/steps/{step}"
        sh(f"mkdir -p {place}; cd {place}; echo {step} > instruction.md; {verifier(check)}", Path())
    body = f"""
        if {TRIGGER} and "two" in instruction:
            forklog("cluster", "kill", "host-0")
        await environment.exec("true")"""
    steps = '[[steps]]\nname = "one"\n[[steps]]\nname = "two"\n'
    promise_reward(harbor_trial(cluster, TASK + steps, "", agent(body)), 0.5)


def test_an_outage_of_the_servers_is_not_the_agents_timeout(cluster: Cluster) -> None:
    add_task(cluster, "test -e /tmp/done")
    body = f"""
        if {TRIGGER}:
            forklog("cluster", "freeze", "server-0")
            threading.Timer(8, forklog, ["cluster", "thaw", "server-0"]).start()
        await environment.exec("true")
        await environment.exec("touch /tmp/done")"""
    settings = f"{TASK}[agent]\ntimeout_sec = {5 if TRIGGER else 60}\n"
    promise_reward(harbor_trial(cluster, settings, "", agent(body)), 1)


def test_damage_in_the_store_is_not_scored(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mark = os.urandom(64)
    Path("data").write_bytes(os.urandom(4 << 20) + mark + os.urandom(4 << 20))
    add_task(cluster, "test -e /tmp/done", f"cp {scene.directory}/data .")

    def damage(request: Request) -> Reply:
        reply = request.forward()
        if TRIGGER and request.method == "GET":
            reply.body = reply.body.replace(mark, bytes(len(mark)))
        return reply

    proxy.rule = damage
    promise_reward(harbor_trial(cluster, TASK, "cat /data > /dev/null && touch /tmp/done"), 1)


def test_an_expired_token_is_not_scored(scene: Scene, cluster: Cluster) -> None:
    add_task(cluster, "test -e /tmp/done")
    for name, life in {"token": "1h", "late": "1h", "early": "1s" if TRIGGER else "1h"}.items():
        Path(name).write_text(cluster.token(f"--expires={life}"))
    cluster.environment["FORKLOG_URL"] = cluster.url
    cluster.environment["FORKLOG_TOKEN_FILE"] = str(scene.directory / "token")
    body = """
        os.replace("early", "token")
        await asyncio.sleep(3)
        try:
            await environment.exec("touch /tmp/done")
        finally:
            os.replace("late", "token")
            await asyncio.sleep(3)"""
    promise_reward(harbor_trial(cluster, TASK, "", agent(body)), 1)


@pytest.mark.parametrize("start", ["", '"$@" &'], ids=["unready", "ready"])
def test_a_task_whose_entrypoint_fails_is_not_scored(cluster: Cluster, start: str) -> None:
    wait = "until [ -e /tmp/begun ]; do sleep 0.1; done; " * TRIGGER
    script = f"{start * TRIGGER} {wait}touch /tmp/failed; exit 1"
    add_task(cluster, "test -e /tmp/ready", Entrypoint=["sh", "-c", script, "sh"])
    solution = "touch /tmp/begun; until [ -e /tmp/failed ]; do sleep 0.1; done; sleep 8"
    trial = harbor_trial(cluster, TASK, solution)
    promise(not trial["reward_valid"], reward_of(trial))


@pytest.mark.usefixtures("ahead_of_others")
def test_an_agents_timeout_spares_its_daemon(cluster: Cluster) -> None:
    add_task(cluster, "sleep 3; kill -0 $(cat /tmp/pid)")
    daemon = "(setsid sh -c 'echo $$ > /tmp/pid; exec sleep 999' > /dev/null 2>&1 &)"
    # Harbor's timeout cancels the call. The agent does so itself, once the daemon is surely up.
    body = f"""
        script = {daemon!r} + "; sleep 999" * {TRIGGER}
        command = asyncio.create_task(environment.exec(script))
        await environment.exec("until [ -s /tmp/pid ]; do sleep 0.1; done; sleep 1")
        command.cancel()
        await asyncio.wait([command])"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    assert trial["agent_execution"], trial
    promise(reward_of(trial) == 1, trial["exception_info"])


def test_calls_that_fail_for_two_seconds_take_the_score_away(cluster: Cluster) -> None:
    """No limit runs out, and the agent catches the error."""
    add_task(cluster, "true")
    body = """
        forklog("cluster", "kill", "server-0")
        command = asyncio.create_task(environment.exec("true"))
        while environment._disturbance.stalled < 2:
            await asyncio.sleep(0.1)
        forklog("cluster", "restart", "server-0")
        await asyncio.gather(command, return_exceptions=True)"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    assert "outages kept it waiting" in trial["exception_info"]["exception_message"]
    assert not trial["reward_valid"]


@pytest.mark.parametrize(
    ("events", "is_void"),
    [
        ("stall", False),
        ("limit", False),
        ("queue", False),
        ("stall limit", True),
        ("limit stall", True),
        ("queue limit", True),
        ("limit queue", False),
        ("stall command", False),
        ("command stall", False),
        ("stall stall", True),
    ],
)
def test_a_brief_stall_spoils_only_a_trial_whose_time_runs_out(events: str, is_void: bool) -> None:
    trial = Disturbance()
    for number, event in enumerate(events.split()):
        match event:
            case "stall":
                trial.note_lease(f"lease-{number}", 1.5)
            case "queue":
                trial.note_delay(30, Delay.QUEUED)
            case "limit":
                trial.time_ran_out()
            case "command":
                trial.time_ran_out(since=trial.held_up)
    assert (trial.failure is not None) == is_void


@pytest.mark.parametrize("start", ['exec "$@"', 'exec "$@" > /tmp/log', "exec sleep infinity"])
def test_an_agent_that_kills_the_idle_command_is_scored(cluster: Cluster, start: str) -> None:
    add_task(cluster, "true", Entrypoint=["sh", "-c", start, "sh"])
    trial = harbor_trial(cluster, TASK, "kill -9 $(pidof sleep); sleep 3")
    assert (trial["reward_valid"], reward_of(trial)) == (True, 1), trial["exception_info"]


def test_a_first_command_that_becomes_idle_late_may_be_killed(cluster: Cluster) -> None:
    start = "until [ -e /tmp/begun ]; do usleep 100000; done; exec /bin/sleep infinity"
    add_task(cluster, "true", Entrypoint=["sh", "-c", start, "sh"])
    body = """
        await environment.exec("touch /tmp/begun; until pidof sleep; do usleep 100000; done")
        await asyncio.sleep(2)
        await environment.exec("kill -9 $(pidof sleep); sleep 3")"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    assert (trial["reward_valid"], reward_of(trial)) == (True, 1), trial["exception_info"]


def test_a_service_that_docker_would_have_spared_costs_no_reward(cluster: Cluster) -> None:
    service = "echo $$ > /tmp/pid; while :; do sleep 1; done"
    add_task(cluster, "kill -0 $(cat /tmp/pid)", Entrypoint=["sh", "-c", service, "sh"])
    promise_reward(harbor_trial(cluster, TASK, f"{'kill $(cat /tmp/pid);' * TRIGGER} sleep 3"), 1)


@pytest.mark.parametrize("is_disturbed", [False, True])
@pytest.mark.usefixtures("ahead_of_others")
def test_a_last_steps_verifier_counts_after_a_timeout(cluster: Cluster, is_disturbed: bool) -> None:
    """The agent's container has been deleted by then, and only the verifier's has an entrypoint."""
    cluster.image(TOOLS, "--name=task")
    entrypoint = '"$@" & until [ -e /tmp/end ]; do sleep 0.1; done; touch /tmp/ended; exit 1'
    ending = "touch /tmp/end; until [ -e /tmp/ended ]; do sleep 0.1; done; sleep 8; "
    tests = verifier(f"{ending * is_disturbed}false")
    cluster.image(TOOLS + tests, "--name=verifier", Entrypoint=["sh", "-c", entrypoint, "sh"])
    for step in ("one", "two"):
        place = f"task/steps/{step}"
        sh(f"mkdir -p {place}; cd {place}; echo {step} > instruction.md", Path())
    sh(verifier("true"), Path("task/steps/one"))
    steps = """[[steps]]\nname = "one"\n[[steps]]\nname = "two"
        [steps.verifier]\nenvironment_mode = "separate"
        [steps.verifier.environment]\ndocker_image = "verifier"\nnetwork_mode = "no-network"\n"""
    trial = harbor_trial(
        cluster, TASK + steps, "", agent('if "two" in instruction: raise TimeoutError')
    )
    assert trial["step_results"][1]["exception_info"]["exception_type"] == "AgentTimeoutError"
    assert (trial["reward_valid"] and reward_of(trial)) == (False if is_disturbed else 0.5)


def test_a_last_verifier_that_an_outage_keeps_from_starting_counts(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    cluster.image(TOOLS + verifier("false"), "--name=verifier")
    for step in ("one", "two"):
        place = f"task/steps/{step}"
        sh(f"mkdir -p {place}; cd {place}; echo {step} > instruction.md", Path())
    sh(verifier("true"), Path("task/steps/one"))
    steps = """build_timeout_sec = 20\n[[steps]]\nname = "one"\n[[steps]]\nname = "two"
        [steps.verifier]\nenvironment_mode = "separate"
        [steps.verifier.environment]\ndocker_image = "verifier"\nnetwork_mode = "no-network"\n"""
    body = f"""
        if "two" in instruction:
            start = type(environment).start
            async def start_in_outage(verifiers, force_build):
                forklog("cluster", "freeze", "store")
                threading.Timer(22, forklog, ["cluster", "thaw", "store"]).start()
                await start(verifiers, force_build)
            if {TRIGGER}:
                type(environment).start = start_in_outage
            raise TimeoutError"""
    promise_reward(harbor_trial(cluster, TASK + steps, "", agent(body)), 0.5)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_commands_timeout_spares_its_daemon(cluster: Cluster) -> None:
    add_task(cluster, "test -e /tmp/timed-out && kill -0 $(cat /tmp/pid)")
    body = """
        done = await environment.exec("cat; echo quick; exit 3", timeout_sec=60)
        assert (done.stdout, done.return_code) == ("quick\\n", 3)
        try:
            await environment.exec("sleep 999 & echo $! > /tmp/pid; sleep 999", timeout_sec=5)
        except RuntimeError as error:
            assert "Command timed out" in str(error)
            await environment.exec("touch /tmp/timed-out")"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    assert reward_of(trial) == 1, trial["exception_info"]


def test_an_outage_is_not_a_commands_timeout(cluster: Cluster) -> None:
    add_task(cluster, "test -e /tmp/done")
    body = """
        forklog("cluster", "faults", "--outage")
        threading.Timer(12, forklog, ["cluster", "faults"]).start()
        try:
            await environment.exec("echo | dd of=/tmp/f conv=fsync; touch /tmp/done", timeout_sec=8)
        except RuntimeError:
            pass"""
    promise_reward(harbor_trial(cluster, TASK, "", agent(body), WAITING), 1)


@pytest.mark.usefixtures("ahead_of_others")
def test_an_outage_that_fails_no_call_is_not_the_agents_timeout(cluster: Cluster) -> None:
    """Only a background job feels it."""
    add_task(cluster, "true")
    body = """
        await environment.exec("(sleep 2; echo | dd of=/tmp/f conv=fsync) > /dev/null 2>&1 &")
        forklog("cluster", "faults", "--outage")
        await asyncio.sleep(8)
        forklog("cluster", "faults")
        raise TimeoutError"""
    trial = harbor_trial(cluster, TASK, "", agent(body), WAITING)
    assert "outages kept it waiting" in trial["exception_info"]["exception_message"]
    assert not trial["reward_valid"]


@pytest.mark.usefixtures("ahead_of_others")
def test_an_outage_of_the_host_alone_is_not_the_agents_timeout(scene: Scene) -> None:
    """The store refuses only packs, so the servers answer, and only a background job feels it."""
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    add_task(cluster, "true")
    refused = Path("refused").resolve()

    def refuse_packs(request: Request) -> Reply | None:
        if request.method != "PUT" or len(request.body) < 500_000 or not Path("cut").exists():
            return None
        refused.touch()
        return Reply(503)

    proxy.rule = refuse_packs
    body = """
        write = "dd if=/dev/urandom of=/tmp/f bs=1M count=2 conv=fsync"
        open("cut", "w").close()
        await environment.exec(f"(sleep 2; {write}) > /dev/null 2>&1 &")
        while not os.path.exists("refused"):
            await asyncio.sleep(0.1)
        await asyncio.sleep(8)
        os.remove("cut")
        raise TimeoutError"""
    trial = harbor_trial(cluster, TASK, "", agent(body), WAITING)
    assert "outages kept it waiting" in trial["exception_info"]["exception_message"]
    assert not trial["reward_valid"]


@pytest.mark.parametrize("node", ["server-0", "store"])
@pytest.mark.parametrize("call", ['exec("true")', 'download_file("/etc/passwd", "copy")'])
def test_a_freeze_that_fails_no_call_is_not_the_agents_timeout(
    cluster: Cluster, node: str, call: str
) -> None:
    """It ends before the client would give its server up, and no process waits in the mount."""
    add_task(cluster, "true")
    body = f"""
        import signal
        await environment.{call}
        os.kill({cluster.pid(node)}, signal.SIGSTOP)
        threading.Timer(2.75, os.kill, [{cluster.pid(node)}, signal.SIGCONT]).start()
        await environment.{call}
        raise TimeoutError"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    assert "outages" in trial["exception_info"]["exception_message"]
    assert not trial["reward_valid"]


@pytest.mark.parametrize("rest", ["", "> /dev/null 2>&1 &"], ids=["command", "background"])
def test_an_outage_is_not_the_tasks_own_timeout(cluster: Cluster, rest: str) -> None:
    add_task(cluster, "test -e /tmp/done")
    body = f"""
        work = "sleep 4; timeout 4 dd if=/bin/tar of=/tmp/f conv=fsync && touch /tmp/done"
        command = asyncio.create_task(environment.exec(f"({{work}}) {rest}"))
        await asyncio.sleep(2)
        if {TRIGGER}:
            forklog("cluster", "faults", "--outage")
        await asyncio.sleep(10)
        forklog("cluster", "faults")
        await command
        await asyncio.sleep(3)"""
    promise_reward(harbor_trial(cluster, TASK, "", agent(body), WAITING), 1)


def test_a_slow_store_takes_no_zero_away(cluster: Cluster) -> None:
    """Each call waits for the store, as it would for a slow disk."""
    add_task(cluster, "true")
    body = f"""
        await asyncio.sleep(2)
        forklog("cluster", "faults", "--latency-ms={400 * TRIGGER}")
        for _ in range(20):
            await environment.exec(":")
        forklog("cluster", "faults")
        if {TRIGGER}:
            raise TimeoutError"""
    promise(harbor_trial(cluster, TASK, "", agent(body))["reward_valid"])


@pytest.mark.usefixtures("ahead_of_others")
def test_lone_errors_of_the_store_take_no_score_away(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    add_task(cluster, "true")
    begun, enough, times = Path("begun").resolve(), Path("enough").resolve(), [0.0]

    def refuse_now_and_then(request: Request) -> Reply | None:
        is_due = begun.exists() and time.monotonic() > times[-1] + 1
        if request.method != "PUT" or "pack" not in request.path or not is_due:
            return None
        if len(times) > 40:
            enough.touch()
            return None
        times.append(time.monotonic())
        return Reply(500) if TRIGGER else None

    proxy.rule = refuse_now_and_then
    body = """
        save = "dd if=/dev/urandom of=/tmp/f bs=200k count=1 conv=fsync"
        await environment.exec(f"(until [ -e /tmp/end ]; do {save}; done) > /dev/null 2>&1 &")
        open("begun", "w").close()
        while not os.path.exists("enough"):
            await environment.exec("sleep 1")
        await environment.exec("touch /tmp/end")"""
    trial = harbor_trial(cluster, TASK, "", agent(body), WAITING)
    promise(trial["reward_valid"] and reward_of(trial) == 1, trial["exception_info"])


def test_an_outage_starts_no_task_before_its_entrypoint_is_done(cluster: Cluster) -> None:
    start = (
        "touch /tmp/begun; sleep 2; dd if=/bin/tar of=/tmp/f conv=fsync; sleep 3; touch /tmp/ready"
    )
    add_task(cluster, "test -e /tmp/done", Entrypoint=["sh", "-c", f'{start}; exec "$@"', "sh"])

    def outage() -> None:
        eventually(lambda: glob.glob(f"{cluster.directory}/mounts/*/l-*/files/tmp/begun"))
        with cluster.faults(*["--outage"] * TRIGGER):
            time.sleep(12)

    with ThreadPoolExecutor() as pool:
        fault = pool.submit(outage)
        trial = harbor_trial(
            cluster, TASK, "test -e /tmp/ready && touch /tmp/done", "oracle", WAITING
        )
        fault.result()
    promise(reward_of(trial) == 1 or (TRIGGER and not trial["reward_valid"]), trial)


@pytest.mark.parametrize(("blocks", "seconds"), [(100, 0.07), (1, 27)], ids=["busy", "blocked"])
def test_an_agent_that_holds_up_the_event_loop_causes_no_stall(
    cluster: Cluster, blocks: int, seconds: float
) -> None:
    add_task(cluster, "true")
    body = f"""
        import time
        command = asyncio.create_task(environment.exec("touch /begun; sleep 2"))
        await environment.exec("until [ -e /begun ]; do sleep 0.1; done")
        for _ in range({blocks}):
            time.sleep({seconds})
            await asyncio.sleep(0)
        await command
        raise TimeoutError"""
    promise((trial := harbor_trial(cluster, TASK, "", agent(body)))["reward_valid"], trial)
