"""What an entrypoint's being process 1 does to a task's commands."""

from pathlib import Path
from uuid import uuid4

import pytest

from adapters.test_harbor_scores import add_task, agent
from adapters.test_harbor_zeroes import SEPARATE, TASK, TOOLS
from adapters.test_inspect_as_under_docker import SCORING
from adapters.test_tasks_as_under_docker import under_inspect
from commands.test_command_kills import CONFINED
from harness import TRIGGER, Cluster, Scene, promise, sh
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of, verifier, with_programs

UNTIL_TOLD = "echo $$ > /tmp/pid; until [ -e /tmp/end ]; do usleep 50000; done; exit 1"
# In a lab, this kills a process of the container whose entrypoint has `mark` as an argument.
KILLING = """
        import os, signal, subprocess
        def kill(mark, victim):
            words = "pgrep", "--oldest", "-f", f"^sh -c .* {mark}( |$)"
            pid = int(subprocess.check_output(words))
            # Its parent is its supervisor, whose parent is the container's init.
            for _ in range(2 * (victim == "the init")):
                pid = int(open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[1])
            os.kill(pid, signal.SIGKILL)"""


def test_no_command_is_scored_that_the_entrypoints_end_has_killed(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD])
    answer = under_inspect(cluster, "tty: false", "touch /tmp/end; sleep 60")
    promise("its first command" in str(answer), answer)


@pytest.mark.parametrize(
    ("script", "is_scored"),
    [("kill -9 -1; sleep 1; grep -qx 1 /tmp/pid", True), ("killall sleep; sleep 999", False)],
)
def test_gvisors_entrypoint_is_process_1_as_under_plain_runsc(
    scene: Scene, script: str, is_scored: bool
) -> None:
    """`test_gvisor_spares_its_first_process_no_signal` shows what plain `runsc` does."""
    cluster = scene.up("--runtime=runsc")
    cluster.image("", "--name=task", Cmd=["sh", "-c", "echo $$ > /tmp/pid; exec /bin/sleep 999"])
    wait = "until pidof sleep; do usleep 50000; done"
    answer = under_inspect(cluster, "tty: false", wait, f"{CONFINED}; {script}")
    promise(answer is True if is_scored else "exited with 143" in str(answer), answer)


@pytest.mark.parametrize("idle", ["infinity", "999"])
@pytest.mark.usefixtures("ahead_of_others")
def test_orphans_do_not_use_up_the_processes(scene: Scene, idle: str) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--container-processes=64")
    cluster.image("", "--name=task", Entrypoint=["sh", "-c", 'exec "$@"', "sh"])
    orphans = f"for _ in $(seq {80 if TRIGGER else 8}); do (true &) && usleep 20000 || exit; done"
    answer = under_inspect(cluster, f"command: sleep {idle}", orphans)
    assert isinstance(answer, bool), answer
    promise(answer)


def in_a_fork(cluster: Cluster, script: str, *, is_restored: bool) -> list:
    """The exit code or the error of `script` in a fork, and then the sample's own error."""
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD])
    Path("compose.yaml").write_text("services: {default: {image: task, network_mode: none}}")
    wait = "until [ -s /tmp/pid ]; do usleep 50000; done;"
    program = f"""
        answer = []
        async def work(state):
            fork = box = sandbox().as_type(forklog.inspect_ai.ForklogSandbox)
            await box.exec(["sh", "-c", "{wait} rm /tmp/pid"])
            if {is_restored}:
                await box.restore(await box.checkpoint(), entrypoint=True)
            else:
                (fork,) = await box.fork(1, entrypoint=True)
            try:
                answer.append((await fork.exec(["sh", "-c", {wait + script!r}])).returncode)
            except BaseException as failure:
                answer.append(type(failure).__name__)
            await box.exec(["true"])
        error = evaluate("compose.yaml", work).samples[0].error
        answer.append(error and "EntrypointEnded" in error.traceback)"""
    return in_lab(cluster, INSPECT, program)


def test_a_command_succeeds_beside_a_forks_entrypoint(cluster: Cluster) -> None:
    script = "kill -9 $(cat /tmp/pid); sleep 5; kill -0 $(cat /tmp/pid)"
    promise((answer := in_a_fork(cluster, script, is_restored=True)) == [0, None], answer)


def test_an_entrypoints_end_in_a_fork_ends_only_that_fork(cluster: Cluster) -> None:
    answer = in_a_fork(cluster, "touch /tmp/end; sleep 999", is_restored=False)
    promise(answer == ["EntrypointEnded", None], answer)


def test_an_entrypoints_end_after_a_restore_ends_the_trial(cluster: Cluster) -> None:
    code, is_entrypoints = in_a_fork(cluster, "touch /tmp/end; sleep 999", is_restored=True)
    promise(is_entrypoints and not isinstance(code, int), (code, is_entrypoints))


@pytest.mark.parametrize("victim", ["process 1", "the init"])
@pytest.mark.parametrize("is_last", [False, True])
def test_inspect_does_not_blame_the_agent_for_a_kill_from_outside(
    cluster: Cluster, victim: str, is_last: bool
) -> None:
    mark = uuid4().hex
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD, mark])
    Path("compose.yaml").write_text("services: {default: {image: task, network_mode: none}}")
    program = f"""
        async def judge(state):
            kill({mark!r}, {victim!r})
            if {is_last}:
                # The one command that a host stops for a loss is not the adapter's.
                mount = sandbox().as_type(ForklogSandbox).workspace
                await asyncio.gather(mount.exec("sleep", "999"), return_exceptions=True)
            else:
                await sandbox().exec(["sleep", "999"])
            return Score(value=1)
        (sample,) = evaluate("compose.yaml", rest, scorer=scoring(judge)).samples
        answer = sample.error.traceback"""
    answer = in_lab(cluster, INSPECT, SCORING, KILLING, program)
    promise("errors.Interrupted" in answer and "EntrypointEnded:" not in answer, answer)


@pytest.mark.parametrize("victim", ["process 1", "the init"])
@pytest.mark.parametrize("is_last", [False, True])
def test_harbor_does_not_blame_the_agent_for_a_kill_from_outside(
    cluster: Cluster, victim: str, is_last: bool
) -> None:
    mark = uuid4().hex
    add_task(cluster, "true", Entrypoint=["sh", "-c", f'"$@" & {UNTIL_TOLD}', mark])
    body = f"""{KILLING}
        kill({mark!r}, {victim!r})
        if {is_last}:
            command = environment.workspace.exec("sleep", "999")
        else:
            command = environment.exec("sleep 999")
        await asyncio.gather(command, return_exceptions=True)"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    error = trial["exception_info"] and trial["exception_info"]["exception_type"]
    promise((trial["reward_valid"], error) == (False, "RuntimeRequestError"), trial)


def test_no_command_is_scored_that_ran_after_the_entrypoints_end(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", UNTIL_TOLD])
    Path("compose.yaml").write_text("services: {default: {image: task, network_mode: none}}")
    program = """
        import asyncio, forklog._disposable as adapter
        call = adapter.start_services
        async def slower_than_a_command(*arguments):
            return await asyncio.sleep(3, await call(*arguments))
        adapter.start_services = slower_than_a_command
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
