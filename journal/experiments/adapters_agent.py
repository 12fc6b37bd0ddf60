"""The agent of `adapters_record.py`, for Harbor and for Inspect. It knows what each call must answer.

It swallows every error and goes on, as a careless agent would, and writes down what it saw.
"""

import asyncio
import hashlib
import json
import os
import time
from collections.abc import Awaitable, Callable
from random import Random
from typing import Any

LIST = "cd /work/turns; grep -r . . | sort"
CHECK = f'grep -x 42 /work/answer && [ "$( ({LIST}) | md5sum | cut -c-32)" = "$(cat /work/sum)" ]'
Shell = Callable[[Any, str, int], Awaitable[tuple[int | str, str]]]
"""Runs a script in a box, under a time limit. Gives its exit code or "timed out", and its output."""


def listing(turns: set[str]) -> str:
    return "".join(f"./{it}:x\n" for it in sorted(turns))


class Agent:
    def __init__(
        self, trial: str, shell: Shell, stop: Callable[[Any], Awaitable[None]]
    ) -> None:
        self.trial, self.shell, self.stop = trial, shell, stop
        self.random, self.is_sure = Random(f"{os.environ['SEED']} {trial}"), True

    def note(self, event: str, **fields: object) -> None:
        with open("calls.jsonl", "a") as record:
            line = {
                "trial": self.trial,
                "t": time.monotonic(),
                "event": event,
                **fields,
            }
            record.write(json.dumps(line) + "\n")

    async def call(
        self, name: str, work: Awaitable[Any], expected: object = None
    ) -> Any:
        try:
            answer = await work
        except Exception as error:
            self.is_sure = False
            self.note("failed", call=name, error=repr(error))
            return None
        if expected is not None and self.is_sure and answer != expected:
            self.note("wrong", call=name, answer=answer, expected=expected)
        else:
            self.note("answered", call=name)
        return answer

    async def turn(self, box: Any, turns: set[str]) -> None:
        name, code = self.random.randbytes(4).hex(), self.random.choice([0, 0, 1, 7])
        nap, sync = map(
            self.random.choice, ([0, 0, 0.3, 1.5], ["", "", "sync /work/turns;"])
        )
        script = f"mkdir -p /work/turns; echo x >> /work/turns/{name}; {sync} sleep {nap}; {LIST}"
        turns.add(name)
        work = self.shell(box, f"{script}; exit {code}", self.random.choice([8, 600]))
        await self.call("exec", work, (code, listing(turns)))

    async def search(self, box: Any, turns: set[str]) -> None:
        forks = await self.call("fork", box.fork(2)) or []
        theirs = [set(turns) for _ in forks]
        await asyncio.gather(*map(self.turn, [box, *forks], [turns, *theirs]))
        if forks and self.random.random() < 0.5:
            await self.call("merge", box.merge(forks))
            turns.update(*theirs)
        elif forks and (point := await self.call("checkpoint", forks[0].checkpoint())):
            await self.call("restore", box.restore(point))
            turns.clear()
            turns.update(theirs[0])
        for fork in forks:
            await self.call("stop", self.stop(fork))

    async def play(self, box: Any) -> None:
        turns, is_right = set[str](), self.random.random() < 0.7
        self.note("began", reward=int(is_right))
        await self.turn(box, turns)
        for _ in range(self.random.choice([2, 6, 14])):
            chance = self.random.random()
            if chance < 0.6:
                await self.turn(box, turns)
            elif chance < 0.75:
                await self.search(box, turns)
            elif chance < 0.8:
                await self.call(
                    "exec", self.shell(box, "exec sleep 999", 1), ("timed out", "")
                )
            else:
                await asyncio.sleep(self.random.random() * 2)
        digest = hashlib.md5(listing(turns).encode()).hexdigest()
        script = f"echo {digest} > /work/sum; echo {41 + is_right} > /work/answer"
        await self.call("exec", self.shell(box, script, 600), (0, ""))


def __getattr__(name: str) -> type:
    """Harbor imports `ForHarbor` by name, and the recorder itself has no Harbor."""
    if name != "ForHarbor":
        raise AttributeError(name)
    from harbor.agents.nop import NopAgent

    async def shell(box: Any, script: str, seconds: int) -> tuple[int | str, str]:
        try:
            done = await box.exec(script, timeout_sec=seconds)
        except RuntimeError as error:
            if type(error) is not RuntimeError or "timed out" not in str(error):
                raise
            return "timed out", ""
        return done.return_code, done.stdout or ""

    class ForHarbor(NopAgent):
        async def run(self, instruction: str, environment: Any, context: Any) -> None:
            trial = self.logs_dir.parent.name
            await Agent(trial, shell, lambda it: it.stop(delete=True)).play(environment)

    return ForHarbor


def evaluate(names: list[str]) -> list[list[Any]]:
    """Runs a sample for each name under Inspect, and gives its name, score, error and times."""
    import inspect_ai
    from forklog.inspect_ai import ForklogSandbox
    from inspect_ai.dataset import Sample
    from inspect_ai.scorer import Score, mean, scorer
    from inspect_ai.solver import solver
    from inspect_ai.util import sandbox

    async def shell(box: Any, script: str, seconds: int) -> tuple[int | str, str]:
        try:
            done = await box.exec(["sh", "-c", script], timeout=seconds)
        except TimeoutError:
            return "timed out", ""
        return done.returncode, done.stdout

    async def solve(state: Any, generate: Any) -> Any:
        await Agent(state.input, shell, lambda it: it.stop()).play(
            sandbox().as_type(ForklogSandbox)
        )
        return state

    async def score(state: Any, target: Any) -> Any:
        return Score(value=int((await sandbox().exec(["sh", "-c", CHECK])).success))

    task = inspect_ai.Task(
        [Sample(it, id=it) for it in names],
        solver=solver(name="scripted")(lambda: solve)(),
        scorer=scorer(metrics=[mean()], name="check")(lambda: score)(),
        sandbox=("forklog", "compose.yaml"),
    )
    options = {
        "display": "none",
        "fail_on_error": False,
        "max_samples": 6,
        "max_sandboxes": 6,
    }
    (log,) = inspect_ai.eval(task, model="none/none", **options)
    return [
        [
            it.id,
            next(
                (x.value for x in (it.scores or {}).values() if x.value == x.value),
                None,
            ),
            it.error and it.error.traceback,
            it.started_at,
            it.completed_at,
        ]
        for it in log.samples
    ]
