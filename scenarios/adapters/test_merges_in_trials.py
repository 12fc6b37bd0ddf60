"""A trial merges its winners and goes on in the result, although a fork's host was drained."""

from pathlib import Path

from adapters.test_search_in_trials import HELPERS, SERVICE
from harness import Cluster, Scene, promise, sh
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of, verifier, with_programs

SEARCH = """
import asyncio, os, subprocess
from harbor.agents.nop import NopAgent

class Search(NopAgent):
    async def run(self, instruction, environment, context):
        for depth in range(2):
            forks = await environment.fork(3)
            await asyncio.gather(*(it.exec(f"touch {depth}{n}a") for n, it in enumerate(forks)))
            drain = [os.environ["FORKLOG_BIN"], "cluster", "drain", forks[0].workspace.host]
            await asyncio.to_thread(subprocess.check_call, [*drain, "--deadline=1h", "--wait"])
            await asyncio.to_thread(subprocess.check_call, [*drain, "--undo"])
            await asyncio.gather(*(it.exec(f"touch {depth}{n}b") for n, it in enumerate(forks)))
            await forks[0].stop(delete=True)
            await environment.exec(f"touch {depth}own")
            assert (await environment.merge(forks[:2])).applied
"""


def test_a_search_is_scored_on_its_merged_winners_after_drains(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", hosts=2)
    cluster.image(with_programs("bash", "tar"), "--name=task")
    names = [f"{depth}{it}" for depth in "01" for it in ("0a", "0b", "1a", "1b", "own")]
    check = verifier(f'[ "$(echo *)" = "{" ".join(names)}" ]')
    sh(f"mkdir task; cd task; {check}", Path())
    Path("search.py").write_text(SEARCH)
    settings = '[environment]\ndocker_image = "task"\nnetwork_mode = "no-network"\nworkdir = "/app"'
    trial = harbor_trial(cluster, settings, "", "search:Search")
    promise(trial["reward_valid"] and reward_of(trial) == 1, trial["exception_info"])
    promise(len(next(Path("jobs").glob("*/*/forklog-moves.jsonl")).read_text().splitlines()) >= 2)
    promise(not cluster.call("list")["sessions"])


def test_a_conflict_or_a_refusal_changes_nothing(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    Path("compose.yaml").write_text(f"{SERVICE}  working_dir: /work\n")
    program = """
        async def refusal(merging):
            try:
                await merging
            except forklog.Invalid as refused:
                return refused.message

        async def work(state):
            one, other = await own().fork(2)
            for box, word in (one, "one"), (other, "other"), (own(), "own"):
                await sh(box, f"echo {word} > file; touch {word}")
            lease = own().workspace.lease
            answer.extend([(await own().merge([one])).applied, own().workspace.lease == lease])
            await sh(own(), "tail -f file > /dev/null 2>&1 & until pidof tail; do :; done")
            answer.extend([await refusal(own().merge(it)) for it in ([one], [])])
            winners = [await one.checkpoint(), other]
            merged = await own().merge(winners, drop_processes=True, take_source=["file"])
            answer.extend([merged.applied, await sh(own(), "echo * $(cat file)")])
        run(work)"""
    *conflict, live, empty, applied, files, error = in_lab(cluster, INSPECT, HELPERS, program)
    promise(conflict == [False, True] and "'tail'" in live and "one or more" in empty, live)
    promise((applied, files, error) == (True, "file one other own other", None), (files, error))
    promise(not cluster.call("list")["sessions"])
