"""A trial's session records how its task starts, and none of the trainer's secrets."""

import json
from pathlib import Path

from harness import Cluster, promise, sh
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of, verifier, with_programs

NOTING = 'echo "$WORD:$TOKEN:$PWD:$(grep -c db /etc/hosts)" >> /starts; exec "$@"'
IMAGE = {"Entrypoint": ["sh", "-c", NOTING, "sh"]}
STARTS = "until [ $(wc -l < /starts) = 2 ]; do sleep 0.1; done; cat /starts; echo $WORD:$TOKEN:$PWD"


def test_any_fork_of_a_harbor_trial_starts_as_its_task_does(cluster: Cluster) -> None:
    cluster.image(with_programs("bash", "tar"), "--name=task", **IMAGE)
    cluster.environment["TRAINERS"] = "hush"
    task = """[environment]
        docker_image = "task"
        network_mode = "no-network"
        workdir = "/app"
        env = {WORD = "hi", TOKEN = "${TRAINERS}"}"""
    sh(f"mkdir task; cd task; {verifier('true')}", Path())
    solution = "until [ -s /starts ]; do sleep 0.1; done"
    trial = harbor_trial(cluster, task, solution, "oracle", "--no-delete")
    assert reward_of(trial) == 1, trial
    (kept,) = cluster.call("list")["sessions"]
    promise("hush" not in json.dumps(cluster.call("show", kept["session"])))
    (fork,) = cluster.call("fork", kept["session"], "--resume")["children"]
    seen = cluster.cli("exec", fork["lease"], "--time-limit=120", "--", "sh", "-c", STARTS).split()
    promise(seen == ["hi:hush:/work:0", "hi::/work:0", "hi::/app"], seen)


def test_a_samples_fork_has_its_secrets_and_its_host_names(cluster: Cluster) -> None:
    cluster.image("", "--name=task", **IMAGE)
    Path("secrets").write_text("TOKEN=hush\n")
    lines = ["image: task", "command: sleep infinity", "network_mode: none", "working_dir: /app"]
    lines += ["user: root", "environment: [WORD=hi]", "env_file: secrets"]
    Path("compose.yaml").write_text("services:\n default:" + "".join(f"\n  {it}" for it in lines))
    program = f"""
        answer = []
        async def work(state):
            own = sandbox().as_type(forklog.inspect_ai.ForklogSandbox)
            await own.exec(["sh", "-c", "until [ -s /starts ]; do sleep 0.1; done"])
            await own.exec(["sh", "-c", "echo 127.0.0.9 db >> /etc/hosts"])
            for entrypoint in False, True:
                (fork,) = await own.fork(1, entrypoint=entrypoint)
                async with forklog.AsyncClient() as client:
                    recorded = (await client.show(fork.workspace.session)).startup
                answer.append([recorded.env, recorded.workdir, recorded.user, *recorded.services])
            answer.append((await fork.exec(["sh", "-c", {STARTS!r}])).stdout.split())
        evaluate("compose.yaml", work)"""
    recorded = [{"WORD": "hi"}, "/app", "root"]
    seen = ["hi:hush:/app:0", "hi:hush:/app:1", "hi:hush:/app"]
    answer = in_lab(cluster, INSPECT, program)
    promise(answer == [recorded, [*recorded, "entrypoint"], seen], answer)
