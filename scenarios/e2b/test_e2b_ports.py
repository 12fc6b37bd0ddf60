"""A request to a sandbox's port that gets no answer says whose doing that was."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import pytest

from harness import PATIENCE, Mount, eventually, promise
from harness.fronts import Front, assert_unscored, output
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


@pytest.mark.parametrize("victim", ["service", "way"])
def test_the_next_call_says_if_forklog_has_broken_an_answer_off(front: Front, victim: str) -> None:
    """The cut is over at once, so no host counts a stall."""
    link, is_cut = front.cluster.scene.link(front.cluster.url), threading.Event()
    other = front.another(*front.cluster.through(link.url))
    box = other.create()
    head = r"HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\npart"
    box.files.write("service", f"echo $$ > pid; printf '{head}'; exec sleep 1000")
    box.commands.run("nc -ll -p 8000 -e bash service", background=True, timeout=0).disconnect()
    output(box, "until netstat -tln | grep :8000; do :; done")

    streams = set[int]()

    def cut_streams(data: bytes) -> None:
        if b"websocket" in data.lower():
            streams.add(threading.get_ident())
        elif is_cut.is_set() and threading.get_ident() in streams:
            raise ConnectionError

    link.watch = cut_streams
    url = httpx.URL(other.url)
    with socket.create_connection((url.host, url.port), PATIENCE) as caller:
        request = f"POST / HTTP/1.1\r\nHost: {box.get_host(8000)}\r\nContent-Length: 9\r\n\r\n"
        caller.sendall(f"{request}1".encode())
        answer = caller.makefile("rb")
        assert b"200" in answer.readline()
        if victim == "service":
            output(box, "kill -9 $(cat pid)")
        else:
            is_cut.set()
            caller.sendall(b"2")
        with suppress(ConnectionResetError):
            answer.read()
    if victim == "way":
        assert_unscored(lambda: output(box, "true"))
    output(box, "true")
