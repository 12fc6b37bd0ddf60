"""What an entrypoint's being process 1 does to a task's commands."""

from pathlib import Path

import pytest

from adapters.test_harbor_scores import agent
from adapters.test_harbor_zeroes import SEPARATE, TASK, TOOLS
from adapters.test_inspect_as_under_docker import SCORING
from adapters.test_tasks_as_under_docker import under_inspect
from harness import TRIGGER, Cluster, Scene, known_issue, promise, sh
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of, verifier, with_programs

UNTIL_TOLD = "echo $$ > /tmp/pid; until [ -e /tmp/end ]; do usleep 50000; done; exit 1"
IS_NOT_PROCESS_1 = known_issue(
    harm="wrong answer",
    text="In a fork of a trial, or under gVisor, the entrypoint is not process 1, so an agent's"
    " stray signal can end a service that Docker would spare.",
)


def test_no_command_is_scored_that_the_entrypoints_end_has_killed(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD])
    answer = under_inspect(cluster, "tty: false", "touch /tmp/end; sleep 60")
    promise("its first command" in str(answer), answer)


@pytest.mark.usefixtures("ahead_of_others")
def test_gvisors_idle_command_may_be_killed(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc")
    cluster.image("", "--name=task", Cmd=["sh", "-c", "exec /bin/sleep infinity"])
    answer = under_inspect(cluster, "tty: false", "sleep 2", "killall sleep && sleep 3", ":")
    promise(answer is True, answer)


@pytest.mark.parametrize("idle", ["infinity", "999"])
@pytest.mark.usefixtures("ahead_of_others")
def test_orphans_do_not_use_up_the_processes(scene: Scene, idle: str) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--container-processes=64")
    cluster.image("", "--name=task", Entrypoint=["sh", "-c", 'exec "$@"', "sh"])
    orphans = f"for _ in $(seq {80 if TRIGGER else 8}); do (true &) && usleep 20000 || exit; done"
    answer = under_inspect(cluster, f"command: sleep {idle}", orphans)
    assert isinstance(answer, bool), answer
    promise(answer)


@pytest.mark.parametrize(
    "script",
    [
        "touch /tmp/end; while kill -0 $(cat /tmp/pid); do sleep 1; done",
        pytest.param(
            f"kill -{9 * TRIGGER} $(cat /tmp/pid); sleep 5; kill -0 $(cat /tmp/pid)",
            marks=IS_NOT_PROCESS_1,
        ),
    ],
    ids=["it ends", "it is signalled"],
)
@pytest.mark.usefixtures("ahead_of_others")
def test_a_command_succeeds_beside_a_forks_entrypoint(cluster: Cluster, script: str) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD])
    Path("compose.yaml").write_text("services: {default: {image: task, network_mode: none}}")
    wait = "until [ -s /tmp/pid ]; do usleep 50000; done;"
    program = f"""
        from forklog.inspect_ai import ForklogSandbox
        async def work(state):
            global answer
            box = sandbox().as_type(ForklogSandbox)
            await box.exec(["sh", "-c", "{wait} rm /tmp/pid"])
            await box.restore(await box.checkpoint(), entrypoint=True)
            answer = (await box.exec(["sh", "-c", {wait + script!r}])).returncode
        assert not evaluate("compose.yaml", work).error"""
    promise(in_lab(cluster, INSPECT, program) == 0)


@pytest.mark.parametrize("late", ["start_services", "DisposableSession.hear_of_losses"])
def test_no_command_is_scored_that_ran_after_the_entrypoints_end(
    cluster: Cluster, late: str
) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD])
    Path("compose.yaml").write_text("services: {default: {image: task, network_mode: none}}")
    program = f"""
        import asyncio, forklog._disposable as adapter
        call = adapter.{late}
        async def slower_than_a_command(*arguments):
            return await asyncio.sleep(3, await call(*arguments))
        adapter.{late} = slower_than_a_command
        async def work(state):
            box = sandbox().as_type(forklog.inspect_ai.ForklogSandbox)
            await box.workspace.exec("sh", "-c", "touch /tmp/end; sleep 999")
            await box.exec(["true"])
        answer = str(evaluate("compose.yaml", work).error)"""
    promise("EntrypointEnded" in (answer := in_lab(cluster, INSPECT, program)), answer)


def test_an_entrypoints_end_after_an_outage_is_not_the_agents_doing(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD])
    Path("compose.yaml").write_text("services: {default: {image: task, network_mode: none}}")
    program = """
        import forklog._probes
        # As in a long back-off, the probe does not ask again.
        forklog._probes.PROBE_INTERVAL = 999
        async def work(state):
            tell("freeze", "host-0")
            await asyncio.sleep(5)
            tell("thaw", "host-0")
            await sandbox().as_type(ForklogSandbox).workspace.write_file("/tmp/end", "")
            await asyncio.sleep(999)
        answer = evaluate("compose.yaml", work).samples[0].error.message"""
    promise("outages kept" in (answer := in_lab(cluster, INSPECT, SCORING, program)), answer)


def test_a_shell_that_talks_does_not_pass_for_the_entrypoints_end(cluster: Cluster) -> None:
    cluster.image(with_programs("echo"), "--name=task", Cmd=["sleep", "999"])
    script = "ln -sf echo /bin/sh; exit 137"
    promise((answer := under_inspect(cluster, "tty: false", script)) is False, answer)


@known_issue(
    harm="wrong answer",
    text="An entrypoint that insists on being process 1 exits in a fork of a trial, which is then"
    " scored without its services.",
)
def test_a_forks_entrypoint_is_process_1(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", "echo $$ > /dev/shm/pid; exec sleep 999"])
    Path("compose.yaml").write_text("services: {default: {image: task, network_mode: none}}")
    program = f"""
        async def work(state):
            global answer
            box = sandbox().as_type(forklog.inspect_ai.ForklogSandbox)
            if {TRIGGER}:
                await box.restore(await box.checkpoint(), entrypoint=True)
            wait = "until grep . /dev/shm/pid; do sleep 0.1; done"
            answer = (await box.exec(["sh", "-c", wait])).stdout
        assert not evaluate("compose.yaml", work).error"""
    promise(in_lab(cluster, INSPECT, program) == "1\n")


def test_living_orphans_use_up_the_processes(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--container-processes=64")
    cluster.image("", "--name=task", Cmd=["sleep", "999"])
    script = "for _ in $(seq 80); do (sleep 999 > /dev/null 2>&1 &) && usleep 20000 || exit; done"
    promise((answer := under_inspect(cluster, "tty: false", script)) is False, answer)


def test_a_shell_that_prints_a_number_does_not_pass_for_it_either(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Cmd=["sleep", "999"])
    script = "rm /bin/sh; printf '#!/bin/ash\\necho 1' > /bin/sh; chmod +x /bin/sh; /bin/sh"
    promise((answer := under_inspect(cluster, "tty: false", script)) is True, answer)


# It ends the entrypoint just after a command that makes /tmp/last, and holds the news of that back.
LATE_NEWS = f"""
        import asyncio, forklog._disposable as adapter
        ask, run = adapter.start_services, adapter.DisposableSession.exec
        async def late(servers, lease, after, *rest):
            found = await ask(servers, lease, after, *rest)
            is_news = after is not None and found.services[0].exit is not None
            return await asyncio.sleep(10 * is_news, found)
        async def ending(session, *words, **options):
            done, mount = await run(session, *words, **options), session.workspace
            removal = await mount.exec("rm", "/tmp/last", no_services=True)
            if {TRIGGER} and removal.returncode == 0:
                await mount.write_file("/tmp/end", "")
                call = session.client._servers, mount.lease, None, dict()
                while (await ask(*call)).services[0].exit is None:
                    await asyncio.sleep(0.05)
            return done
        adapter.start_services, adapter.DisposableSession.exec = late, ending"""


@pytest.mark.parametrize("last", ["verifier", "agent"])
def test_harbors_reward_does_not_overtake_the_entrypoints_end(cluster: Cluster, last: str) -> None:
    cluster.image(TOOLS, "--name=task", Entrypoint=["sh", "-c", f'"$@" & {UNTIL_TOLD}', "sh"])
    cluster.image(TOOLS + verifier("true"), "--name=verifier")
    sh(f"mkdir task; cd task; {verifier('touch /tmp/last')}", Path())
    body = f"""{LATE_NEWS}
        # This answers the call that was waiting for news already.
        await environment.exec("echo > /proc/1/fd/1")
        if {last == "agent"}:
            await environment.exec("touch /tmp/last")"""
    trial = harbor_trial(cluster, TASK + SEPARATE * (last == "agent"), "", agent(body))
    error = trial["exception_info"] and trial["exception_info"]["exception_type"]
    outcome = reward_of(trial), trial["reward_valid"], error
    promise(outcome == ((None, False, "EntrypointEnded") if TRIGGER else (1, True, None)), outcome)


@pytest.mark.parametrize(("cleans_up", "init"), [(False, "false"), (True, "true")])
def test_inspects_score_does_not_overtake_the_entrypoints_end(
    cluster: Cluster, cleans_up: bool, init: str
) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD])
    service = f"{{image: task, network_mode: none, init: {init}}}"
    Path("compose.yaml").write_text(f"services: {{default: {service}}}")
    program = f"""
        async def judge(state):
            return Score(value=int((await sandbox().exec(["touch", "/tmp/last"])).success))
        log = evaluate("compose.yaml", rest, scorer=scoring(judge), sandbox_cleanup={cleans_up})
        answer = str(log.samples[0].scores["tests"].value)"""
    answer = in_lab(cluster, INSPECT, SCORING, LATE_NEWS, program)
    promise(answer == ("nan" if TRIGGER else "1"), answer)
