"""An Inspect sample runs as under Docker, and has no score if forklog disturbed it."""

from pathlib import Path

from harness import TRIGGER, Cluster, known_issue, promise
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


@known_issue(
    harm="wrong answer",
    text="If an outage of the store uses up an Inspect sample's `time_limit`, and the scorer runs"
    " no command, the sample is scored.",
)
def test_an_outage_is_not_a_samples_time_limit(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = f"""
        async def work(state):
            if {TRIGGER}:
                cli("cluster", "faults", "--outage")
                threading.Timer(10, cli, ["cluster", "faults"]).start()
            await sandbox().exec(["sh", "-c", "echo 42 | dd of=/work/answer conv=fsync"])
            state.metadata["is_done"] = True
        async def judge(state):
            return "is_done" in state.metadata
        answer = score_of(work, judge, time_limit={6 if TRIGGER else 60})"""
    score = in_lab(cluster, INSPECT, SCORING, program)
    promise(score == (None if TRIGGER else 1), score)


@known_issue(
    harm="wrong answer",
    text="If the host dies while an Inspect scorer that catches exceptions runs, the sample is"
    " scored as incorrect.",
)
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


@known_issue(
    harm="wrong answer",
    text="In Inspect, a shell that exits with 126 because a script is not executable raises"
    " `PermissionError`, which can end the whole evaluation.",
)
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


@known_issue(
    harm="wrong answer",
    text="In Inspect, a service with `tty: true` and no `command` never runs its image's command.",
)
def test_a_terminal_keeps_the_images_command(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Cmd=["sh", "-c", "echo up > /tmp/service; sleep 999"])
    script = "for each in $(seq 50); do cat /tmp/service && break; sleep 0.1; done"
    output = output_of(cluster, SERVICE + "  tty: true\n" * TRIGGER, script)
    promise(output in (None, "up"), output)


@known_issue(
    harm="wrong answer",
    text="In Inspect, unquoted Compose values change: `user: 33:33` runs as 2013, `off` becomes"
    " `false`, and `12:30` becomes `750`.",
)
def test_compose_values_stay_as_written(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    values = "  user: '33:33'\n  environment:\n   MODE: 'off'\n   AT: '12:30'\n"
    compose = IDLE + (values.replace("'", "") if TRIGGER else values)
    output = output_of(cluster, compose, "echo $(id -u):$(id -g) $MODE $AT")
    promise(output in (None, "33:33 off 12:30"), output)


@known_issue(
    harm="wrong answer",
    text="In Inspect, an `env_file` is not read by Compose's rules: `$NAME` is not filled in, and"
    " `${NAME}` is, even in single quotes.",
)
def test_an_env_file_is_read_as_compose_does(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    top, word = ("$TOP", "a${b}c") if TRIGGER else ("/srv", "abc")
    Path("task.env").write_text(f"TOP=/srv\nLIB={top}/lib\nWORD='{word}'\n")
    output = output_of(cluster, f"{IDLE}  env_file: task.env\n", "echo $LIB $WORD")
    promise(output in (None, f"/srv/lib {word}"), output)
