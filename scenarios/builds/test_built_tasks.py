"""Harbor and Inspect build what their tasks name."""

import shutil
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, Scene, sh
from harness.labs import INSPECT, harbor_job, in_lab, reward_of, verifier, with_programs
from registry import log_in, serving

from .tools import context, stored, waiting_step

OFFLINE = '[environment]\nnetwork_mode = "no-network"\n'
# Every task begins with these steps, the second of which waits for the test.
SHARED = """FROM {image}
RUN echo begun >> /tries; until [ -e /go ]; do sleep 0.1; done
RUN dpkg-deb -x /packages/greet.deb /
"""
PACKAGE = """mkdir -p packages ../greet/{DEBIAN,usr/local/bin}
    printf '%s\\n' 'Package: greet' 'Version: 1' 'Architecture: all' > ../greet/DEBIAN/control
    printf '#!/bin/sh\\necho hello' > ../greet/usr/local/bin/greet
    chmod +x ../greet/usr/local/bin/greet
    dpkg-deb -Zgzip -b ../greet packages/greet.deb 2>&1"""
# Each has the rest of its Dockerfile, the files beside that, its solution and its check.
IN_A_REPOSITORY = (
    """WORKDIR /testbed
    COPY <<"EOF" add.sh
    echo $(($1 - {n}))
    EOF
    RUN mkdir -p /logs""",
    "",
    "sed -i s/-/+/ add.sh",
    "[ $(sh /testbed/add.sh 0) = {n} ]",
)
IN_A_TERMINAL = (
    """ENV COUNT={n} PATH=/usr/local/bin:$PATH
    WORKDIR /app
    COPY data/*.csv ./
    RUN sort -rn *.csv > input""",
    "mkdir data; seq {n} > data/rows.csv",
    "echo $(greet) $(head -n 1 input) > answer",
    '[ "$(cat /app/answer)" = "hello $COUNT" ]',
)
COMPOSE = """services:
  main:
    build: {context: "${CONTEXT_DIR}", dockerfile: Other, args: [WORD=built]}
    image: ${MAIN_IMAGE_NAME}
    working_dir: /work
    environment: [FROM_COMPOSE=yes]
    command: sh -c 'touch /up; exec sleep 1000'
    healthcheck: {test: test -e /up, interval: 1s, retries: 100}
    volumes: ["${HOST_VERIFIER_LOGS_PATH}:${ENV_VERIFIER_LOGS_PATH}"]
"""


def write_task(name: str, files: dict[str, str], check: str, solution: str = "") -> Path:
    top = Path("task", name)
    sh(f"mkdir -p {top}/{{environment,solution}}; cd {top}; {verifier(check)}", Path())
    (top / "instruction.md").write_text("Solve.")
    (top / "task.toml").write_text(OFFLINE)
    (top / "solution/solve.sh").write_text(f"#!/bin/bash\n{solution}\n")
    for file, text in files.items():
        (top / "environment" / file).write_text(text)
    return top


@pytest.mark.heavy
def test_ten_tasks_score_rightly_although_a_host_dies_in_their_builds(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(serving(scene.directory))
    cluster = scene.up("--runtime=runc", f"--allow-registry=http://{registry.address}", hosts=2)
    cluster.environment["DOCKER_CONFIG"] = str(log_in(scene.directory / "login", registry.address))
    registry.push(cluster.layout(with_programs("bash") + PACKAGE), "tasks")
    for n, style in enumerate([IN_A_REPOSITORY, IN_A_TERMINAL] * 5, 1):
        rest, script, solution, check = (part.format(n=n) for part in style)
        dockerfile = SHARED.format(image=f"{registry.address}/tasks")
        dockerfile += textwrap.dedent(f"    {rest}")
        sh(script, write_task(f"t{n}", {"Dockerfile": dockerfile}, check, solution) / "environment")

    with cluster.client() as client, ThreadPoolExecutor() as threads:
        job = threads.submit(harbor_job, cluster, "oracle", "--n-concurrent=10")
        first = waiting_step(client)
        cluster.call("cluster", "kill", first.host)
        client.write_file(waiting_step(client, first.lease).lease, "/go", "")
        solved = job.result()
    assert [reward_of(it) for it in solved] == [1] * 10, [it["exception_info"] for it in solved]
    steps = stored(cluster)["steps"]
    assert sum("dpkg-deb" in it for it in steps) == 1

    shutil.rmtree("jobs")
    untouched = harbor_job(cluster, "nop", "--n-concurrent=10")
    assert [reward_of(it) for it in untouched] == [0] * 10
    assert all(it["reward_valid"] for it in solved + untouched)
    assert stored(cluster)["steps"] == steps


def test_harbor_follows_one_service_and_refuses_the_rest(cluster: Cluster) -> None:
    cluster.image(with_programs("bash"), "--name=busybox")
    files = {"docker-compose.yaml": COMPOSE, "Other": "FROM busybox\nARG WORD\nRUN > /$WORD"}
    write_task("composed", files, '[ -e /built -a -e /up -a "$FROM_COMPOSE $PWD" = "yes /work" ]')
    write_task("failing", {"Dockerfile": "FROM busybox\nRUN echo $((6 * 7))nd; false"}, "true")
    refused = {
        "several": ("{main: {}, db: {image: a}}", "one container"),
        "privileged": ("{main: {privileged: true, cap_add: [ALL]}}", "cap_add, privileged"),
        "gpu": ("{main: {deploy: {resources: {reservations: {devices: [a]}}}}}", "devices"),
        "mounting": ("{main: {volumes: ['.:/task']}}", "volumes"),
    }
    for name, (services, _) in refused.items():
        files = {"Dockerfile": "FROM busybox", "docker-compose.yaml": f"services: {services}"}
        write_task(name, files, "true")
    trials = {it["task_name"]: it for it in harbor_job(cluster, "nop")}
    assert reward_of(trials["composed"]) == 1, trials["composed"]["exception_info"]
    for name, (_, cause) in {**refused, "failing": ("", "42nd")}.items():
        failure = trials[name]["exception_info"]
        assert failure["exception_type"] == "SandboxBuildFailedError", failure
        assert cause in failure["exception_message"] and not trials[name]["reward_valid"]


def test_inspect_builds_a_dockerfile_or_a_services_build(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    dockerfile = "FROM busybox\nARG WORD=plain\nWORKDIR /in\nCOPY data .\nRUN echo $WORD >> data"
    directory = context(dockerfile, "echo copied > data")
    service = "{build: {context: ., args: {WORD: composed}}, network_mode: none, tty: true}"
    (directory / "compose.yaml").write_text(f"services: {{default: {service}}}")
    program = f"""
        answer = []
        async def read(state):
            answer.append(await sandbox().read_file("data"))
        for file in ("Dockerfile", "compose.yaml"):
            log = evaluate(f"{directory}/{{file}}", read)
            assert not log.error, log.error.message"""
    assert in_lab(cluster, INSPECT, program) == ["copied\nplain\n", "copied\ncomposed\n"]
