"""A task gets what Docker would give it, or is refused while the rest of its job goes on."""

from pathlib import Path

import pytest

from adapters.test_harbor_zeroes import SEPARATE, TASK, TOOLS, rewards_of
from builds.test_built_tasks import write_task
from harness import TRIGGER, Cluster, Reply, Request, Scene, promise
from harness.labs import INSPECT, harbor_job, in_lab, reward_of, verifier
from registry import log_in, serving

COMPOSE = "docker-compose.yaml"
SERVICE = "until [ -e /tmp/question ]; do usleep 100000; done; touch /tmp/answer"
ASK = "touch /tmp/question; timeout 20 sh -c 'until [ -e /tmp/answer ]; do usleep 100000; done'"


def outcomes(cluster: Cluster, agent: str = "nop") -> dict[str, float | str]:
    return {
        it["task_name"]: reward_of(it)
        if it["reward_valid"]
        else it["exception_info"]["exception_type"]
        for it in harbor_job(cluster, agent)
    }


def test_a_published_image_is_not_built_again(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(serving(scene.directory))
    cluster = scene.up("--runtime=runc", f"--allow-registry=http://{registry.address}/open")
    cluster.environment["DOCKER_CONFIG"] = str(log_in(scene.directory / "login", registry.address))
    registry.push(cluster.layout(f"{TOOLS}touch published"), "open/published")
    cluster.image(TOOLS, "--name=task")
    files = {"Dockerfile": "FROM task", COMPOSE: "services: {main: {build: .}}"}
    for image in ("open/published", "open/absent", "closed/barred"):
        top = write_task(Path(image).name, files, "test -e /published")
        (top / "task.toml").write_text(TASK.replace('"task"', f'"{registry.address}/{image}"'))
    found = outcomes(cluster)
    promise(found == {"published": 1, "absent": 0, "barred": "RuntimeRequestError"}, found)


def test_no_later_check_of_harbors_ends_the_job(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    listed = 'network_mode = "allowlist"\nallowed_hosts = ["192.0.2.1"]\n'
    online = TASK.replace('network_mode = "no-network"\n', listed)
    refused = {
        "sidecar": f'artifacts = [{{source = "/log", service = "db"}}]\n{TASK}',
        "offline-verifier": f'{online}[verifier]\nnetwork_mode = "no-network"\n',
        "online-agent": f"{TASK}[agent]\n{listed}",
    }
    for name, settings in {**refused, "fits": TASK}.items():
        files = {COMPOSE: "services: {db: {image: task}}"} if name == "sidecar" else {}
        (write_task(name, files, "true") / "task.toml").write_text(settings)
    found = outcomes(cluster)
    promise(found == dict.fromkeys(refused, "SandboxBuildFailedError") | {"fits": 1}, found)


def test_empty_settings_count_as_none(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    write_task("entrypoint", {"Dockerfile": 'FROM task\nENTRYPOINT [""]'}, "true")
    compose = 'services: {main: {entrypoint: [""], build: {target: "", dockerfile: ""}}}'
    write_task("compose", {"Dockerfile": "FROM task\nENTRYPOINT false", COMPOSE: compose}, "true")
    promise((found := outcomes(cluster)) == {"entrypoint": 1, "compose": 1}, found)


@pytest.mark.usefixtures("ahead_of_others")
def test_an_entrypoint_finds_the_directories_for_logs(cluster: Cluster) -> None:
    start = ["sh", "-c", 'echo > /logs/agent/log && touch /tmp/logged; exec "$@"', "sh"]
    cluster.image(TOOLS, "--name=task", Entrypoint=start, User="ann")
    promise(rewards_of(cluster, {"logs": ("", "", "test -e /tmp/logged")}) == {"logs": 1})


def test_artifacts_reach_a_separate_verifier_as_they_were(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    check = "[ /work/a -ef '/work/b c' ] || grep -qw db /etc/hosts"
    cluster.image(TOOLS + verifier(check), "--name=verifier")
    naming = "echo 127.0.0.2 db >> /etc/hosts"
    work = {"/work": "echo > /work/a; ln /work/a '/work/b c'", "/etc/hosts": naming, "/etc": naming}
    tasks = {
        Path(path).name: (f'artifacts = ["{path}"]\n{SEPARATE}', solution, check)
        for path, solution in work.items()
    }
    promise((rewards := rewards_of(cluster, tasks)) == dict.fromkeys(tasks, 1), rewards)


def under_inspect(cluster: Cluster, settings: str, *scripts: str) -> object:
    """Whether the last script succeeds, or else the sample's error."""
    service = f"{{image: task, network_mode: none, {settings}}}"
    Path("compose.yaml").write_text(f"services: {{default: {service}}}")
    program = f"""
        async def work(state):
            global answer
            for script in {scripts!r}:
                answer = (await sandbox().exec(["sh", "-c", script])).success
        if error := evaluate("compose.yaml", work).error:
            answer = error.message"""
    return in_lab(cluster, INSPECT, program)


@pytest.mark.parametrize("signal", ["TERM", "KILL"])
def test_a_signal_to_the_idle_command_hangs_up_no_service(cluster: Cluster, signal: str) -> None:
    start = ["sh", "-c", f'({SERVICE}) & echo $$ > /tmp/pid; exec "$@"', "sh"]
    cluster.image("", "--name=task", Entrypoint=start)
    scripts = f"kill -{signal if TRIGGER else 0} $(cat /tmp/pid); sleep 2", ASK
    promise(under_inspect(cluster, "tty: true, command: sleep infinity", *scripts) is True)


def test_an_idle_command_is_the_one_that_the_task_names(cluster: Cluster) -> None:
    cluster.image("", "--name=task", Entrypoint=["sh", "-c", '"$@"; exit', "sh"])
    script = "timeout 20 sh -c 'until pidof tail; do usleep 100000; done' && ! pidof sleep"
    promise(under_inspect(cluster, "command: tail -f /dev/null", script) is True)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_health_check_gets_as_long_as_under_docker(cluster: Cluster) -> None:
    """Three probes hang, for 12 s in all. Docker would give up after 16 s, and not after 8."""
    cluster.image("", "--name=task")
    probe = "echo >> /tmp/tries; test $$(wc -l < /tmp/tries) -gt 3 || sleep 99"
    check = f'{{test: "{probe}", interval: 4s, timeout: 4s, retries: 2}}'
    promise(under_inspect(cluster, f"command: sleep infinity, healthcheck: {check}", ":") is True)


def test_inspect_runs_a_command_with_a_timeout_as_the_program_timeout_does(
    cluster: Cluster,
) -> None:
    cluster.image("echo 'echo $1' > script; chmod +x script", "--name=task")
    program = """
        answer = []
        async def work(state):
            for timeout in (60, 0):
                answer.append((await sandbox().exec(["/script", "a b"], timeout=timeout)).stdout)
        evaluate("task", work)"""
    promise((answer := in_lab(cluster, INSPECT, program)) == ["a b\n"] * 2, answer)


def test_the_limit_on_a_leases_commands_is_not_scored(scene: Scene, cluster: Cluster) -> None:
    """To reach that limit takes minutes, so a proxy gives the host's answer."""
    cluster.image("", "--name=task")
    error = b'{"error": {"kind": "invalid", "code": "too_many_commands", "message": "too many"}}'

    def refuse(request: Request) -> Reply | None:
        return Reply(400, error) if b"the-last" in request.body else None

    (balancer := scene.proxy(cluster.url)).rule = refuse
    cluster.environment |= {"FORKLOG_URL": balancer.url, "FORKLOG_TOKEN": cluster.admin_token}
    answer = under_inspect(cluster, "command: sleep infinity", ": the-last")
    promise(answer == "too many", answer)
