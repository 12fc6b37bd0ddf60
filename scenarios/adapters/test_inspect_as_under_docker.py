"""An Inspect sample has the score that it earned, unless it was itself disturbed."""

import pytest

from harness import Cluster, Scene, promise
from harness.labs import INSPECT, in_lab, with_programs

SCORING = """
import asyncio, forklog, os, subprocess
from forklog.inspect_ai import ForklogSandbox
from inspect_ai.scorer import Score, mean, scorer

def tell(verb, node):
    subprocess.check_output([os.environ["FORKLOG_BIN"], "cluster", verb, node])

async def rest(state):
    pass

def scoring(judge):
    @scorer(metrics=[mean()])
    def tests():
        async def score(state, target):
            return await judge(state)
        return score
    return tests()
"""


def test_a_withdrawn_score_takes_no_other_samples_with_it(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        answer = []
        for cleans_up in True, False:
            scores = Score(value=0), Score(value=1)
            async def judge(state):
                if state.sample_id == 2:
                    await sandbox().as_type(ForklogSandbox).workspace.pause()
                try:
                    return scores[(await sandbox().exec([state.input])).success]
                except Exception:
                    return scores[0]
            samples = [Sample(it) for it in "false true true false false".split()]
            options = {"fail_on_error": False, "max_samples": 1, "sandbox_cleanup": cleans_up}
            log = evaluate("task", rest, samples, scoring(judge), **options)
            logged = [str(it.scores["tests"].value) for it in log.samples]
            answer.append([log.results.scores[0].metrics["mean"].value, *logged])"""
    answer = in_lab(cluster, INSPECT, SCORING, program)
    promise(answer == [[0.25, "0", "nan", "1", "0", "0"]] * 2, answer)


@pytest.mark.usefixtures("ahead_of_others")
def test_more_commands_than_a_lease_takes_void_no_score(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        async def work(state):
            own = sandbox().as_type(ForklogSandbox)
            own.workspace._client._servers.timeout = 6
            await asyncio.gather(*(own.exec(["sleep", "10"]) for _ in range(70)))
        error = evaluate("task", work).samples[0].error
        answer = error and error.message"""
    promise(not (error := in_lab(cluster, INSPECT, SCORING, program)), error)


def test_the_errors_of_files_need_no_gnu_tools(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        answer = []
        async def work(state):
            reads = [sandbox().read_file(it) for it in ("missing", "/bin/sh/file", "/bin")]
            for call in *reads, sandbox().write_file("/bin", ""):
                try:
                    await call
                except OSError as failure:
                    answer.append(type(failure).__name__)
        evaluate("task", work)"""
    answer = in_lab(cluster, INSPECT, program)
    promise(answer == ["FileNotFoundError"] * 2 + ["IsADirectoryError"] * 2, answer)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_lost_fork_voids_the_score_although_nobody_calls_it(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    cluster.image("", "--name=task")
    program = """
        async def work(state):
            (fork,) = await sandbox().as_type(ForklogSandbox).fork(1)
            await fork.workspace.pause()
            await asyncio.sleep(15)
        error = evaluate("task", work).samples[0].error
        answer = error.message if error else "" """
    promise("has ended" in (error := in_lab(cluster, INSPECT, SCORING, program)), error)


def test_no_score_overtakes_the_news_of_an_outage(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        async def work(state):
            await asyncio.sleep(1)
            tell("freeze", "host-0")
            await asyncio.sleep(3)
            tell("thaw", "host-0")
        async def judge(state):
            return Score(value=(await sandbox().exec(["false"])).success)
        sample = evaluate("task", work, scorer=scoring(judge)).samples[0]
        answer = sample.error and sample.error.message"""
    promise(in_lab(cluster, INSPECT, SCORING, program))


@pytest.mark.usefixtures("ahead_of_others")
def test_inspects_own_tools_work_in_a_fork_and_after_a_restore(cluster: Cluster) -> None:
    libraries = "cp -L /lib/*-linux-gnu/lib{dl,pthread,util,rt,m,z,gcc_s}.so.? lib"
    release = "; printf 'ID=debian\\nVERSION_ID=12\\n' > etc/os-release"
    cluster.image(with_programs("bash", "tar", "stat") + libraries + release, "--name=task")
    program = """
        from inspect_ai.tool import bash_session
        answer = []
        async def work(state):
            shell, own = bash_session(wait_for_output=20), sandbox().as_type(ForklogSandbox)
            checkpoint = await own.checkpoint()
            await shell(action="type_submit", input="true")
            await sandbox().exec_remote(["true"], stream=False)
            await own.restore(checkpoint, drop_processes=True)
            for it in sandbox(), *await own.fork(1):
                answer.append((await it.exec_remote(["echo", "42"], stream=False)).stdout)
            answer.append(await shell(action="restart"))
        error = evaluate("task", work).samples[0].error
        answer.append(error and error.message)"""
    answer = in_lab(cluster, INSPECT, SCORING, program)
    promise(answer == ["42\n", "42\n", "shell restarted successfully", None], answer)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_command_with_a_timeout_leads_no_session(cluster: Cluster) -> None:
    script = "mkdir -p usr/bin; mv bin/timeout usr/bin; echo 'exit 7' > work/bare; chmod +x work/*"
    cluster.image(with_programs("timeout", "setsid") + script, "--name=task")
    program = """
        answer = []
        async def work(state):
            tidy = "trap 'sleep 1; touch tidied; exit' TERM; sleep 999 & wait"
            for words in (
                ["setsid", "false"], ["./bare"], ["/etc/passwd"], ["missing"],
                ["sh", "-c", "kill -9 $$"], ["sh", "-c", tidy], ["test", "-e", "tidied"],
            ):
                try:
                    answer.append((await sandbox().exec(words, timeout=5)).returncode)
                except OSError as failure:
                    answer.append(type(failure).__name__)
        evaluate("task", work)"""
    answer = in_lab(cluster, INSPECT, program)
    promise(answer == [1, 7, "PermissionError", 127, 137, "SandboxTimeoutError", 0], answer)


def test_a_restore_in_a_subtask_forgets_the_samples_shell(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        from inspect_ai.util import store, subtask
        @subtask
        async def search():
            own = sandbox().as_type(ForklogSandbox)
            await own.restore(await own.checkpoint())
        async def work(state):
            global answer
            await sandbox().exec(["true"])
            store().set("BashSessionStore:session_id", "ended")
            await search()
            answer = store().get("BashSessionStore:session_id")
        evaluate("task", work)"""
    promise(in_lab(cluster, INSPECT, SCORING, program) == "")
