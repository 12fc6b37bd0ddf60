"""An Inspect sample runs as under Docker, and has no score if forklog disturbed it."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, promise
from harness.labs import INSPECT, in_lab

SERVICE = "services:\n default:\n  image: task\n  network_mode: none\n"
IDLE = f"{SERVICE}  command: sleep infinity\n"
SCORING = """
import os, subprocess, threading
from inspect_ai.scorer import Score, accuracy, scorer

def cli(*words):
    subprocess.check_output([os.environ["FORKLOG_BIN"], *words])

def score_of(work, judge, **options):
    '''The one sample's score, or None if it has none or has an error.'''
    @scorer(metrics=[accuracy()])
    def scripted():
        async def score(state, target):
            return Score(value=int(await judge(state)))
        return score
    (sample,) = evaluate("task", work, scorer=scripted(), **options).samples
    return sample.scores["scripted"].value if sample.scores and not sample.error else None
"""


def output_of(cluster: Cluster, compose: str, script: str) -> str | None:
    """It is `None` if the task is refused, which is right too."""
    Path("compose.yaml").write_text(compose)
    program = f"""
        answer = None
        async def work(state):
            global answer
            answer = (await sandbox().exec(["sh", "-c", {script!r}])).stdout.strip()
        evaluate("compose.yaml", work)"""
    output = in_lab(cluster, INSPECT, program)
    assert TRIGGER or output is not None
    return output


def test_an_outage_is_not_a_samples_time_limit(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    cluster.environment["FORKLOG_FSYNC"] = "wait"
    program = f"""
        async def work(state):
            if {TRIGGER}:
                cli("cluster", "faults", "--outage")
                threading.Timer(18, cli, ["cluster", "faults"]).start()
            await sandbox().exec(["sh", "-c", "echo 42 | dd of=/work/answer conv=fsync"])
            state.metadata["is_done"] = True
        async def judge(state):
            return "is_done" in state.metadata
        answer = score_of(work, judge, time_limit={12 if TRIGGER else 60})"""
    score = in_lab(cluster, INSPECT, SCORING, program)
    promise(score == (None if TRIGGER else 1), score)


def test_a_hosts_death_in_the_scorer_is_not_scored(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = f"""
        async def work(state):
            await sandbox().write_file("/work/answer", "42")
        async def judge(state):
            if {TRIGGER}:
                cli("cluster", "kill", "host-0")
            try:
                return await sandbox().read_file("/work/answer") == "42"
            except Exception:
                return False
        answer = score_of(work, judge)"""
    score = in_lab(cluster, INSPECT, SCORING, program)
    promise(score == (None if TRIGGER else 1), score)


def test_a_shells_exit_126_is_its_outcome(cluster: Cluster) -> None:
    cluster.image("touch work/script", "--name=task")
    program = f"""
        answer = []
        async def work(state):
            try:
                script = "echo begun; " + ("./script" if {TRIGGER} else "exit 126")
                answer.append((await sandbox().exec(["sh", "-c", script])).returncode)
            except PermissionError as error:
                answer.append(repr(error))
        evaluate("task", work)"""
    (outcome,) = in_lab(cluster, INSPECT, program)
    promise(outcome == 126, outcome)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_terminal_keeps_the_images_command(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", "echo up > /tmp/service; sleep 999"])
    script = "for each in $(seq 50); do cat /tmp/service && break; sleep 0.1; done"
    output = output_of(cluster, SERVICE + "  tty: true\n" * TRIGGER, script)
    promise(output in (None, "up"), output)


def test_compose_values_stay_as_written(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    values = "  user: '33:33'\n  environment:\n   MODE: 'off'\n   AT: '12:30'\n"
    compose = IDLE + (values.replace("'", "") if TRIGGER else values)
    output = output_of(cluster, compose, "echo $(id -u):$(id -g) $MODE $AT")
    promise(output in (None, "33:33 off 12:30"), output)


def test_an_env_file_is_read_as_compose_does(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    top, word = ("$TOP", "a${b}c") if TRIGGER else ("/srv", "abc")
    Path("task.env").write_text(f"TOP=/srv\nLIB={top}/lib\nWORD='{word}'\n")
    output = output_of(cluster, f"{IDLE}  env_file: task.env\n", "echo $LIB $WORD")
    promise(output in (None, f"/srv/lib {word}"), output)


def test_a_score_given_after_a_hosts_death_is_in_no_metric(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        import math
        async def work(state):
            pass
        @scorer(metrics=[accuracy()])
        def forgiving():
            async def score(state, target):
                cli("cluster", "kill", "host-0")
                try:
                    await sandbox().exec(["true"])
                finally:
                    return Score(value=0)
            return score
        log = evaluate("task", work, scorer=forgiving(), fail_on_error=False)
        (sample,), (counted,) = log.samples, log.results.scores
        answer = [bool(sample.error), math.isnan(sample.scores["forgiving"].value)]
        answer.append(counted.scored_samples)"""
    assert in_lab(cluster, INSPECT, SCORING, program) == [True, True, 0]


@pytest.mark.parametrize("cleans_up", [True, False])
@pytest.mark.usefixtures("ahead_of_others")
def test_an_outage_is_not_a_time_limit_that_comes_between_commands(
    cluster: Cluster, cleans_up: bool
) -> None:
    cluster.image("", "--name=task")
    program = f"""
        import anyio
        async def work(state):
            cli("cluster", "freeze", "server-0")
            box = sandbox().as_type(forklog.inspect_ai.ForklogSandbox)
            async with anyio.create_task_group() as group:
                group.start_soon(box.exec, ["true"])
                with anyio.CancelScope(shield=True):
                    while not box._session.disturbance.held_up:
                        await anyio.sleep(0.1)
                cli("cluster", "thaw", "server-0")
            await anyio.sleep_forever()
        async def judge(state):
            return False
        answer = str(score_of(work, judge, time_limit=15, sandbox_cleanup={cleans_up}))"""
    assert in_lab(cluster, INSPECT, SCORING, program) == "None"


def test_a_program_that_may_not_be_run_raises_as_under_docker(cluster: Cluster) -> None:
    cluster.image("touch work/script", "--name=task")
    program = """
        async def work(state):
            await sandbox().exec(["./script"])
        answer = evaluate("task", work).error.message"""
    assert "PermissionError" in in_lab(cluster, INSPECT, program)


ENV_FILE = r"""TOP=/srv
export A=$TOP/lib # comment
B='p${w}d\'x\n'
C="a\t\\ \$TOP $TOP \"q\" \z \0101
more" # comment
D: a#b
INHERITED
MISSING
SHADOWED=own
E=$SHADOWED $FROM_DOTENV $GIVEN $$TOP
UNSET=x
"""
COMPOSE = r"""services:
 default:
  image: task
  env_file: task.env
  command: sh -c "echo \$$B \z" 'a\b' c\ d ""
  environment: {UNSET: , GIVEN: g, SAMPLE_METADATA_N: , a: 1.10, b: 010, c: 1e3, d: True, e: 09}
"""


def test_values_are_those_that_compose_prints(cluster: Cluster) -> None:
    """The expected ones are from `docker compose config`."""
    Path("task.d").mkdir()
    Path("task.d/.env").write_text("INHERITED=i\nSHADOWED=s\nFROM_DOTENV=$INHERITED/x\n")
    Path("task.d/task.env").write_text(ENV_FILE)
    Path("task.d/compose.yaml").write_text(COMPOSE)
    program = """
        import os, pathlib
        from forklog import _compose
        from inspect_ai.util import ComposeConfig
        _, of_file = _compose.of_file(pathlib.Path("task.d/compose.yaml"), {"n": 7})
        os.environ["LEVEL"] = "hard"
        service = {"image": "task", "environment": {"MODE": "${LEVEL}", "WORD": "a$$b"}}
        _, of_object = _compose.of_object(ComposeConfig(services={"default": service}))
        answer = [of_file.command, of_file.env, of_object.env]"""
    command, env, of_object = in_lab(cluster, program)
    assert command == ["sh", "-c", "echo $B z", "a\\b", "c d", ""]
    assert env == {
        **{"TOP": "/srv", "A": "/srv/lib", "B": "p${w}d'x\\n", "D": "a#b", "INHERITED": "i"},
        **{"C": 'a\t\\ $TOP /srv "q" \\z A\nmore', "SHADOWED": "own", "E": "s i/x g $TOP"},
        **{"GIVEN": "g", "SAMPLE_METADATA_N": "7", "a": "1.1", "b": "8", "c": "1000"},
        **{"d": "true", "e": "9"},
    }
    assert of_object == {"MODE": "hard", "WORD": "a$b"}


def test_a_disturbed_sample_has_no_score_without_the_clean_up(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        async def work(state):
            pass
        async def judge(state):
            return (await sandbox().exec(["true"])).success
        async def forgive(state):
            cli("cluster", "kill", "host-0")
            try:
                return await judge(state)
            except Exception:
                return False
        answer = [str(score_of(work, it, sandbox_cleanup=False)) for it in (judge, forgive)]"""
    assert in_lab(cluster, INSPECT, SCORING, program) == ["1", "nan"]


@pytest.mark.usefixtures("ahead_of_others")
def test_a_commands_timeout_spares_a_daemon_of_another_group(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = f"""
        async def work(state):
            daemon = "(setsid sh -c 'echo $$ > /tmp/pid; exec sleep 999' > /dev/null 2>&1 &)"
            try:
                await sandbox().exec(["sh", "-c", daemon + "; sleep 999" * {TRIGGER}], timeout=5)
            except TimeoutError:
                pass
        async def judge(state):
            return (await sandbox().exec(["sh", "-c", "sleep 1; kill -0 $(cat /tmp/pid)"])).success
        answer = score_of(work, judge)"""
    score = in_lab(cluster, INSPECT, SCORING, program)
    assert score is not None
    promise(score == 1)


@pytest.mark.parametrize("rest", ["exit", "sleep 999"], ids=["exits", "stays"])
@pytest.mark.usefixtures("ahead_of_others")
def test_a_commands_timeout_lets_it_remove_its_lock(cluster: Cluster, rest: str) -> None:
    cluster.image("", "--name=task")
    script = f"trap 'sleep 1; rm /tmp/lock; {rest}' TERM; touch /tmp/lock; sleep 999 & wait"
    program = f"""
        async def work(state):
            try:
                await sandbox().exec(["sh", "-c", {script!r}], timeout=5)
            except TimeoutError:
                await sandbox().exec(["touch", "/tmp/timed-out"])
        async def judge(state):
            return (await sandbox().exec(["ls", "/tmp"])).stdout == "timed-out\\n"
        answer = score_of(work, judge)"""
    promise(in_lab(cluster, INSPECT, SCORING, program) == 1)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_commands_timeout_kills_its_own_group(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        async def work(state):
            script = "sleep 999 & echo $! > /tmp/pid; echo so far; sleep 999"
            try:
                await sandbox().exec(["sh", "-c", script], timeout=5)
            except TimeoutError as error:
                state.metadata["said"] = error.truncated_output
        async def judge(state):
            gone = "test -s /tmp/pid && while kill -0 $(cat /tmp/pid); do sleep 0.1; done"
            done = await sandbox().exec(["sh", "-c", gone], timeout=60)
            return done.success and state.metadata["said"] == "so far\\n"
        answer = score_of(work, judge)"""
    assert in_lab(cluster, INSPECT, SCORING, program) == 1


@pytest.mark.parametrize("call", ["read_file(path)", "write_file(path, '')"])
def test_a_nul_in_a_path_is_a_tools_error(cluster: Cluster, call: str) -> None:
    cluster.image("", "--name=task")
    program = f"""
        from inspect_ai.model import ChatMessageAssistant, execute_tools
        from inspect_ai.tool import ToolCall, ToolDef
        async def use(path: str):
            await sandbox().{call}
        async def work(state):
            asked = ToolCall("1", "use", {{"path": "a\\0b"}})
            tools = [ToolDef(use, description="?", parameters={{"path": "?"}})]
            state.messages.append(ChatMessageAssistant(content="", tool_calls=[asked]))
            state.messages += (await execute_tools(state.messages, tools)).messages
        async def judge(state):
            return state.messages[-1].error is not None
        answer = score_of(work, judge)"""
    promise(in_lab(cluster, INSPECT, SCORING, program) == 1)


def test_a_write_that_outlives_its_sample_takes_no_score_away(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        import asyncio, contextlib, time
        def write(box, loop):
            while not loop.is_closed():
                with contextlib.suppress(Exception):
                    asyncio.run_coroutine_threadsafe(box.write_file("late", "x"), loop).result(5)
                time.sleep(0.001)
        async def work(state):
            given = (sandbox(), asyncio.get_running_loop())
            threading.Thread(target=write, args=given, daemon=True).start()
            await asyncio.sleep(1)
        async def judge(state):
            return True
        answer = score_of(work, judge)"""
    promise(in_lab(cluster, INSPECT, SCORING, program) == 1)
