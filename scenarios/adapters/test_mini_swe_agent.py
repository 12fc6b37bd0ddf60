"""mini-swe-agent's own loop runs on forklog, with a scripted model."""

from adapters.test_waits_for_saves import SLOW_SAVE
from harness import Cluster, promise
from harness.labs import in_lab, with_programs

AGENT = """
from minisweagent.agents.default import DefaultAgent
from minisweagent.environments import get_environment
from minisweagent.models.test_models import DeterministicModel, make_output

settings = {"image": "task", "cwd": "/repo", "env": {"WORD": "hi"}, "network": "none"}
named = {"environment_class": "forklog.mini_swe_agent.ForklogEnvironment"}
environment = get_environment(settings | named)

def run(*commands, **limits):
    outputs = [make_output("", [{"command": it}], cost=0) for it in commands]
    templates = {"system_template": "", "instance_template": "{{task}}"} | limits
    return DefaultAgent(DeterministicModel(outputs=outputs), environment, **templates).run("Go.")
"""


def test_an_agent_submits_and_leaves_no_session(cluster: Cluster) -> None:
    cluster.image(with_programs("bash"), "--name=task")
    program = """
        submit = "echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT; cat file"
        answer = [run("echo $WORD $PWD > file", submit)["submission"]]
        for command, limit in {"echo 1; echo 2 >&2; echo 3; exit 7": 60, "sleep 999": 1}.items():
            done = environment.execute({"command": command}, timeout=limit)
            answer.append([done["output"], done["returncode"]])
        get_environment(settings | named).cleanup()"""
    answer = in_lab(cluster, AGENT, program)
    promise(answer == ["hi /repo\n", ["1\n2\n3\n", 7], ["", -1]], answer)
    promise(not cluster.call("list")["sessions"])


def test_a_large_submission_is_whole(cluster: Cluster) -> None:
    cluster.image(with_programs("bash"), "--name=task")
    program = """
        environment.config.timeout = 600
        submit = "echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT; dd if=/dev/zero bs=1M count=17 2>log"
        answer = len(run(submit)["submission"])"""
    promise(in_lab(cluster, AGENT, program) == 17 << 20)


def test_a_lost_lease_is_shown_to_no_model(cluster: Cluster) -> None:
    cluster.image(with_programs("bash"), "--name=task")
    program = """
        import forklog
        with forklog.Client() as client:
            client.pause(environment._session.workspace.lease)
        try:
            answer = run("true")
        except forklog.Fenced:
            answer = "fenced"
        """
    promise(in_lab(cluster, AGENT, program) == "fenced")


def test_the_agents_wall_time_stands_during_a_save(cluster: Cluster) -> None:
    cluster.image(with_programs("bash"), "--name=task")
    cluster.environment["FORKLOG_CARRY_ON"] = "1"
    program = """
        slow_down(environment._session.workspace)
        submit = "echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT"
        answer = [run("touch file", submit, wall_time_limit_seconds=10)["exit_status"]]
        answer.append(run("sleep 2", submit, wall_time_limit_seconds=1)["exit_status"])"""
    answer = in_lab(cluster, SLOW_SAVE, AGENT, program)
    promise(answer == ["Submitted", "TimeExceeded"], answer)
