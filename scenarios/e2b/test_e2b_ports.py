"""A request to a sandbox's port that gets no answer says whose doing that was."""

from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from harness import PATIENCE, Mount, eventually, promise
from harness.fronts import Front, output
from harness.processes import child_of, kill_and_await, listening_shim

# It takes the first byte of a request, and leaves the rest unread, so that its end is a reset.
SERVICE = "read -n 1; echo $$ > pid; mv pid asked; exec sleep 1000"


@pytest.mark.parametrize("upload_bytes", [0, 64 << 20])
@pytest.mark.parametrize("victim", ["service", "host-0", "server-0"])
def test_only_the_services_own_end_is_told_as_a_closed_port(
    front: Front, victim: str, upload_bytes: int
) -> None:
    box = front.create()
    box.files.write("service", SERVICE)
    box.commands.run("nc -ll -p 8000 -e bash service", background=True, timeout=0)
    output(box, "until netstat -tln | grep :8000; do :; done")
    request = {"headers": {"Host": box.get_host(8000)}, "content": bytes(upload_bytes)}
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(httpx.post, front.url, timeout=PATIENCE, **request)
        eventually(lambda: box.files.exists("asked"))
        if victim == "service":
            output(box, "kill -9 $(cat asked)")
        else:
            front.cluster.call("cluster", "kill", victim)
        answer = asking.result()
    status, text = (502, "port is not open") if victim == "service" else (500, "Do not score it")
    promise(answer.status_code == status and text in answer.text, answer.text)


@pytest.mark.parametrize("victim", ["shim", "container"])
def test_a_service_that_the_machine_has_killed_is_not_told_as_a_closed_port(
    front: Front, victim: str
) -> None:
    box = front.create()
    output(box, "httpd -p 8000 -h /etc; until netstat -tln | grep :8000; do :; done")
    lease = front.session(box)["holder"]["lease"]
    files = front.cluster.directory / "mounts/host-0" / lease / "files"
    shim = listening_shim(Mount("", lease, files))
    container = child_of(shim, "/dev/init")
    kill_and_await(shim if victim == "shim" else container)
    answer = httpx.get(front.url, headers={"Host": box.get_host(8000)}, timeout=PATIENCE)
    promise(answer.status_code == 500 and "Do not score it" in answer.text, answer.text)
