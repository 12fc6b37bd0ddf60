"""Calls through E2B whose answers put a failure down to the wrong side."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest

from e2b import BuildException, CommandExitException, SandboxException, Template
from harness import PATIENCE, TRIGGER, eventually, promise, sh
from harness.fronts import Front, output


def test_a_file_call_with_no_stated_timeout_hears_of_an_outage(front: Front) -> None:
    box, url = front.create(), f"{front.url}/filesystem.Filesystem/Stat"
    box.files.write("note", "kept")
    headers = {"e2b-sandbox-id": box.sandbox_id, "x-access-token": box._envd_access_token}
    if not TRIGGER:
        headers["connect-timeout-ms"] = "20000"
    with front.cluster.frozen("store"), httpx.Client(trust_env=False, timeout=20) as plain:
        try:
            said = plain.post(url, json={"path": "note"}, headers=headers).text
        except httpx.TimeoutException as error:
            said = repr(error)
    promise("Do not score it" in said, said)


def test_a_hung_service_is_no_failure_of_forklogs(front: Front) -> None:
    other, box = front.another("--timeout=8"), front.create()
    output(box, "httpd -f -p 8000 -h / > /dev/null 2>&1 & echo $! > pid")
    output(box, "until netstat -ltn | grep -q :8000; do sleep 0.1; done")
    output(box, f"kill -{'STOP' if TRIGGER else 'KILL'} $(cat pid)")
    output(box, "for it in $(seq 20); do nc -w 1 127.0.0.1 8000 -e true & done; wait")
    headers = {"e2b-sandbox-id": box.sandbox_id, "e2b-sandbox-port": "8000"}
    answer = httpx.get(f"{other.url}/etc/group", headers=headers, timeout=PATIENCE)
    promise("Do not score it" not in answer.text, answer.text)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_second_caller_waits_until_a_woken_sandbox_is_ready(front: Front) -> None:
    start, ready = "sleep 8; touch /dev/shm/up; exec sleep 1000", "test -e /dev/shm/up"
    template = Template().from_template("base").set_start_cmd(start, ready)
    Template.build(template, "slow", **front.options)
    box = front.create("slow", lifecycle={"on_timeout": "pause", "auto_resume": True})
    box.pause(mode="filesystem")
    with ThreadPoolExecutor() as pool:
        if TRIGGER:
            pool.submit(front.connect, box)
            eventually(lambda: front.host(box))
        try:
            output(front.connect(box), ready)
        except CommandExitException as error:
            promise(False, error)


def test_a_drain_drops_no_watcher_silently(front_of_two_hosts: Front) -> None:
    front = front_of_two_hosts
    box = front.create()
    watcher, host = box.files.watch_dir("/home/user"), front.host(box)
    box.files.write("result", "1")
    if TRIGGER:
        front.cluster.run("cluster", "drain", host, "--deadline=2s", "--wait")
        eventually(lambda: front.host(box) != host)
    try:
        eventually(lambda: "result" in [it.name for it in watcher.get_new_events()])
    except SandboxException as error:
        promise("Do not score it" in str(error), error)


def test_a_template_copies_a_symlink(front: Front) -> None:
    sh("mkdir context; echo 1 > context/real; ln -s real context/link", Path())
    template = Template(file_context_path="context").from_template("base")
    try:
        sources = ["real", "link"] if TRIGGER else "."
        Template.build(template.copy(sources, "/app/"), "app", **front.options)
    except BuildException as error:
        promise(False, error)
    assert output(front.create("app"), "readlink /app/link") == "real\n"
