"""How Inspect's sandboxes start, end and find their files."""

import platform
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, promise, within
from harness.labs import INSPECT, in_lab

SERVICE = "services:\n default:\n  image: task\n  command: sleep infinity\n  network_mode: none\n"


def test_cancelled_samples_leave_no_sessions(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    check = '  healthcheck: {test: "touch /tmp/checking; sleep ${SAMPLE_METADATA_WAIT}"}\n'
    Path("compose.yaml").write_text(SERVICE + check)
    program = f"""
        import anyio, pathlib
        async def work(state):
            while {TRIGGER}:
                starting = list(pathlib.Path("cluster/mounts").glob("*/l-*/files/tmp/checking"))
                assert len(starting) < 3, "this fails the evaluation"
                await anyio.sleep(0.1)
        samples = [Sample("?", metadata={{"wait": wait * {TRIGGER}}}) for wait in (0, 25, 25)]
        answer = evaluate("compose.yaml", work, samples, max_samples=3).status"""
    assert in_lab(cluster, INSPECT, program) == ("error" if TRIGGER else "success")
    promise(within(5, lambda: not cluster.call("list")["sessions"]))


def test_read_file_needs_no_working_directory(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    Path("compose.yaml").write_text(SERVICE + "  working_dir: /work\n")
    script = "echo 42 > /tmp/result" + "; rmdir /work" * TRIGGER
    program = f"""
        answer = []
        async def work(state):
            answer.append((await sandbox().exec(["sh", "-c", {script!r}])).returncode)
            answer.append(await sandbox().read_file("/tmp/result"))
        evaluate("compose.yaml", work)"""
    answer = in_lab(cluster, INSPECT, program)
    assert answer[0] == 0
    promise(answer[1:] == ["42\n"], answer)


def test_a_directory_hides_no_base(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = f"""
        import os
        async def work(state):
            pass
        answer = [evaluate("task", work).status]
        os.mkdir("task" if {TRIGGER} else "other")
        answer.append(evaluate("task", work).status)"""
    before, after = in_lab(cluster, INSPECT, program)
    assert before == "success"
    promise(after == "success", after)


def test_a_listed_variable_is_passed_on(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    Path("task.d").mkdir()
    Path("task.d/.env").write_text("LEVEL=hard\n")
    listed = "LEVEL" if TRIGGER else '"LEVEL=${LEVEL}"'
    Path("task.d/compose.yaml").write_text(f"{SERVICE}  environment: [{listed}]\n")
    program = """
        answer = []
        async def work(state):
            answer.append((await sandbox().exec(["sh", "-c", "echo $LEVEL"])).stdout)
        evaluate("task.d/compose.yaml", work)"""
    (value,) = in_lab(cluster, INSPECT, program)
    promise(value == "hard\n", value)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_timeout_keeps_the_output_so_far(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = f"""
        answer = []
        async def work(state):
            try:
                script = "echo progress; sleep {999 * TRIGGER}"
                answer.append((await sandbox().exec(["sh", "-c", script], timeout=5)).stdout)
            except TimeoutError as error:
                answer.append(getattr(error, "truncated_output", None) or "")
        evaluate("task", work)"""
    (output,) = in_lab(cluster, INSPECT, program)
    promise("progress" in output, output)


def status_of(cluster: Cluster, compose: str) -> str:
    Path("compose.yaml").write_text(compose)
    program = """
        async def work(state):
            assert (await sandbox().exec(["true"])).success
        log = evaluate("compose.yaml", work)
        answer = log.error.message if log.error else log.status"""
    return in_lab(cluster, INSPECT, program)


def test_a_platform_may_have_the_kernels_spelling(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    name = platform.machine()
    spelt = name if TRIGGER else {"x86_64": "amd64", "aarch64": "arm64"}[name]
    status = status_of(cluster, f"{SERVICE}  platform: linux/{spelt}\n")
    assert status == "success" or name in status, status
    promise(status == "success", status)


def test_an_entrypoint_may_split_its_arguments(cluster: Cluster) -> None:
    script = "exec $@" if TRIGGER else 'exec "$@"'
    cluster.image("", "--name=task", Entrypoint=["sh", "-c", script, "sh"])
    status = status_of(cluster, SERVICE)
    assert status == "success" or "CannotStart" in status, status
    promise(status == "success", status)
