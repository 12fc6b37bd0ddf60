"""Jobs of Harbor, Inspect and mini-swe-agent on a scripted model, while hosts are taken away.

Each turn appends its number to a file, and a trial scores only if that has every number once. The
agents are each framework's own loop, or for Harbor a loop over `environment.exec`, since the agents
that it ships either keep a shell or run inside the container.
"""

import dataclasses
import json
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import Cluster, eventually, sh
from harness.labs import INSPECT, harbor_job, in_lab, reward_of, verifier, with_programs

# The model logs when it is asked and when it answers. It never ends a trial before the faults are
# over.
MODEL = '''
import json, os, time

def next_command(trial, turn):
    """Returns `None` once the trial is to end."""
    note(trial, "asked", turn)
    time.sleep(float(os.environ["THINKING"]))
    if turn >= int(os.environ["TURNS"]) and os.path.exists("faults-are-over"):
        return None
    note(trial, "answered", turn)
    first = os.environ["FIRST"] * (turn == 0)
    return f"{first} echo {turn} >> /work/log; sleep {os.environ['WORK']}"

def note(*event):
    with open("events", "a") as file:
        print(json.dumps([*event, time.monotonic()]), file=file)
'''
CHECK = "n=$(wc -l < /work/log); [ $n -gt 0 ] && seq 0 $((n - 1)) | cmp - /work/log"
HARBORS_AGENT = """
import asyncio, concurrent.futures, itertools
from harbor.agents.nop import NopAgent
from model import next_command

threads = concurrent.futures.ThreadPoolExecutor(256)

class Agent(NopAgent):
    async def run(self, instruction, environment, context):
        loop, trial = asyncio.get_running_loop(), environment.session_id
        for turn in itertools.count():
            if not (command := await loop.run_in_executor(threads, next_command, trial, turn)):
                return await environment.exec(f"[ $(wc -l < /work/log) = {turn} ] || rm /work/log")
            await environment.exec(command, timeout_sec=600)
"""
INSPECTS_JOB = f"""
import asyncio, concurrent.futures, os
from inspect_ai.model import ModelOutput, get_model
from inspect_ai.scorer import Score, mean, scorer
from inspect_ai.solver import generate, use_tools
from inspect_ai.tool import bash
from model import next_command

threads = concurrent.futures.ThreadPoolExecutor(256)

async def answer(messages, *_):
    turn, loop = sum(it.role == "tool" for it in messages), asyncio.get_running_loop()
    command = await loop.run_in_executor(threads, next_command, messages[0].text, turn)
    if command:
        output = ModelOutput.for_tool_call("scripted", "bash", {{"command": command}})
    else:
        output = ModelOutput.from_content("scripted", str(turn))
    output.usage = inspect_ai.model.ModelUsage()
    return output

@scorer(metrics=[mean()])
def check():
    async def score(state, target):
        script = {CHECK!r} + f" && [ $n = {{state.output.completion}} ]"
        return Score(value=int((await sandbox().exec(["sh", "-c", script])).success))
    return score

count = int(os.environ["TRIALS"])
task = inspect_ai.Task(
    [Sample(str(n)) for n in range(count)],
    solver=[use_tools(bash(timeout=600)), generate()],
    scorer=check(),
    sandbox=("forklog", "compose.yaml"),
)
limits = dict.fromkeys(["max_samples", "max_sandboxes", "max_connections"], count)
model = get_model("mockllm/scripted", custom_outputs=answer)
(log,) = inspect_ai.eval(task, model=model, display="none", fail_on_error=False, **limits)
answer = [
    [
        it.error.message if it.error else it.scores["check"].value,
        [e.data["move"] for e in it.events if e.event == "info" and e.source == "forklog"],
    ]
    for it in log.samples
]
"""
# This is the service that Inspect gives a task which has only an image.
COMPOSE = "services:\n default:\n  image: task\n  init: true\n  network_mode: none\n"
COMPOSE += "  command: tail -f /dev/null\n"
MINIS_JOB = f"""
import concurrent.futures, os
from minisweagent.agents.default import DefaultAgent
from minisweagent.environments import get_environment
from minisweagent.models.test_models import DeterministicModel, make_output
from model import next_command

class Model(DeterministicModel):
    def query(self, messages, **options):
        turn = len(self.config.outputs)
        submit = "echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT; " + {CHECK!r}
        command = next_command(self.trial, turn) or f"{{submit}} && [ $n = {{turn}} ] && echo 1"
        self.config.outputs.append(make_output("", [{{"command": command}}], cost=0))
        return super().query(messages, **options)

def run(trial):
    named = {{"environment_class": "forklog.mini_swe_agent.ForklogEnvironment", "timeout": 600}}
    environment = get_environment({{"image": "task", "network": "none", **named}})
    model, templates = Model(outputs=[]), {{"system_template": "", "instance_template": "Go."}}
    model.trial = trial
    try:
        score = int(DefaultAgent(model, environment, **templates).run("")["submission"] == "1\\n")
    except Exception as failure:
        score = str(failure)
    environment.cleanup()
    return [score, environment.serialize()["info"]["forklog_moves"]]

count = int(os.environ["TRIALS"])
answer = list(concurrent.futures.ThreadPoolExecutor(count).map(run, range(count)))
"""

Trial = tuple[float | str | None, list[dict[str, Any]]]
"""Its score or its error, and its moves."""


def run_harbor(cluster: Cluster) -> list[Trial]:
    layout = "mkdir -p task/environment; cd task; echo Go. > instruction.md"
    sh(f"{layout}; {verifier(CHECK)}", Path())
    settings = '[environment]\ndocker_image = "task"\nnetwork_mode = "no-network"\n'
    Path("task/task.toml").write_text(settings)
    Path("agent.py").write_text(HARBORS_AGENT)
    count, found = cluster.environment["TRIALS"], list[Trial]()
    for trial in harbor_job(cluster, "agent:Agent", f"--n-attempts={count}", f"-n{count}"):
        files = Path("jobs").glob(f"*/{trial['trial_name']}/forklog-moves.jsonl")
        moves = [json.loads(line) for it in files for line in it.read_text().splitlines()]
        error = trial["exception_info"] and trial["exception_info"]["exception_message"]
        found.append((error or reward_of(trial), moves))
    return found


def run_inspect(cluster: Cluster) -> list[Trial]:
    Path("compose.yaml").write_text(COMPOSE)
    return in_lab(cluster, INSPECT, INSPECTS_JOB)


FRAMEWORKS: dict[str, Callable[[Cluster], list[Trial]]] = {
    "harbor": run_harbor,
    "inspect": run_inspect,
    "mini-swe-agent": lambda cluster: in_lab(cluster, MINIS_JOB),
}


@dataclasses.dataclass
class Job:
    framework: str
    trials: int
    turns: int = 4
    thinking: float = 0.3
    work: float = 0.2
    first: str = ""
    """Shell commands for the start of each trial's first turn."""
    carry_on: bool = False

    def run(self, cluster: Cluster, fault: Callable[[str], object]) -> tuple[list[Trial], int]:
        """Has `fault` befall a third of the hosts once every trial has taken two turns.

        It also returns how many leases those hosts had.
        """
        cluster.image(with_programs("bash", "tar"), "--name=task")
        Path("model.py").write_text(MODEL)
        settings = {it.upper(): str(value) for it, value in dataclasses.asdict(self).items()}
        cluster.environment |= settings | {"FORKLOG_CARRY_ON": str(int(self.carry_on))}
        with ThreadPoolExecutor(32) as pool:
            job = pool.submit(FRAMEWORKS[self.framework], cluster)
            try:
                eventually(lambda: job.done() or self._count_at(2) == self.trials)
                holders = (it["holder"] for it in cluster.call("list")["sessions"])
                hosts = Counter(it["host"] for it in holders if it)
                third = hosts.most_common(sum("host" in it for it in cluster.nodes()) // 3)
                self.struck = time.monotonic()
                list(pool.map(fault, (host for host, _ in third)))
            finally:
                Path("faults-are-over").touch()
            return job.result(), sum(count for _, count in third)

    def turn_times(self) -> list[tuple[float, float]]:
        """When each turn's command was given, and how much longer than its own work it took."""
        times = {(trial, what, turn): at for trial, what, turn, at in self._events()}
        given = (
            (trial, turn, at) for (trial, what, turn), at in times.items() if what == "answered"
        )
        return [
            (at, times[trial, "asked", turn + 1] - at - self.work)
            for trial, turn, at in given
            if (trial, "asked", turn + 1) in times
        ]

    def _count_at(self, turn: int) -> int:
        return len({trial for trial, _, reached, _ in self._events() if reached >= turn})

    def _events(self) -> list[Any]:
        text = Path("events").read_text() if Path("events").exists() else ""
        return [json.loads(line) for line in text.split("\n")[:-1]]
