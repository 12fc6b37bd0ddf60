"""No trial is lost to a drain, nor with `carry_on` to a host's death, and no shell to a move.

`SPOT_TRIALS=64 SPOT_HOSTS=6 SPOT_TURNS=20` runs them at a job's size, and `-s` shows the turns'
times.
"""

import os
import statistics

import pytest

from adapters.spot_jobs import FRAMEWORKS, Job
from harness import PATIENCE, Cluster, Scene, promise

TRIALS, HOSTS, TURNS = (
    int(os.environ.get(f"SPOT_{name}", small))
    for name, small in {"TRIALS": 4, "HOSTS": 3, "TURNS": 4}.items()
)


@pytest.fixture
def fleet(scene: Scene, monkeypatch: pytest.MonkeyPatch, ahead_of_others: None) -> Cluster:
    monkeypatch.setattr("harness.cluster.PATIENCE", PATIENCE + 4 * TRIALS)
    return scene.up(
        "--runtime=runc", f"--profile={os.environ.get('SPOT_STORE', 'none')}", hosts=HOSTS
    )


def drain_and_take_away(cluster: Cluster, host: str, deadline: str) -> None:
    cluster.call("cluster", "drain", host, f"--deadline={deadline}", "--wait")
    cluster.call("cluster", "kill", host)


def report(job: Job, moves: list[dict]) -> None:
    seconds = {"turns before": [], "turns after": [], "moves": [it["seconds"] for it in moves]}
    for given, took in job.turn_times():
        is_after = given + job.work + took > job.struck
        seconds["turns after" if is_after else "turns before"].append(took)
    for name, all_ in seconds.items():
        print(f"{len(all_)} {name}: p50 {statistics.median(all_):.3f} s, max {max(all_):.3f} s")
    print(sum(it["repeated_commands"] for it in moves), "commands ran again")


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_drain_costs_no_score_and_repeats_no_turn(fleet: Cluster, framework: str) -> None:
    job = Job(framework, TRIALS, TURNS, thinking=float(os.environ.get("SPOT_THINKING", "0.3")))
    trials, struck = job.run(fleet, lambda host: drain_and_take_away(fleet, host, "1h"))
    moves = [move for _, moves in trials for move in moves]
    promise([score for score, _ in trials] == [1] * TRIALS, trials)
    promise(len(moves) >= struck > 0 and not any(it["repeated_commands"] for it in moves), moves)
    promise(not fleet.call("list")["sessions"])
    report(job, moves)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_with_carry_on_a_hosts_death_costs_no_score(fleet: Cluster, framework: str) -> None:
    job = Job(framework, TRIALS, TURNS, carry_on=True)

    def kill(host: str) -> None:
        fleet.call("cluster", "kill", host)

    trials, struck = job.run(fleet, kill)
    moves = [move for _, moves in trials for move in moves]
    promise([score for score, _ in trials] == [1] * TRIALS, trials)
    promise([it["cause"] for it in moves] == ["host_lost"] * struck and struck > 0, moves)
    report(job, moves)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_trial_with_a_live_process_is_never_moved(fleet: Cluster, framework: str) -> None:
    first = "cp /bin/bash /tmp/tmux; setsid /tmp/tmux -c 'sleep 999; :' &> /dev/null &"
    job = Job(framework, TRIALS, TURNS, first=first, carry_on=True)
    trials, struck = job.run(fleet, lambda host: drain_and_take_away(fleet, host, "3s"))
    errors = [score for score, _ in trials if score != 1]
    promise(not any(moves for _, moves in trials) and len(errors) == struck > 0, trials)
    promise(all("cannot move" in str(it) and "'tmux'" in str(it) for it in errors), errors)
