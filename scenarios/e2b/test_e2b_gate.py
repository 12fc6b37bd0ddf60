"""The front's own ways out of a sandbox pass the output gate, and a shut gate hides no outage."""

import os
import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import httpx
import pytest

from e2b import FileNotFoundException, PtySize, Sandbox, SandboxException
from harness import PATIENCE, Reply, Request, Scene, eventually, promise
from harness.fronts import Front, output, session_of
from sealed.slow_saves import SAVE, SIZE, WRITE

Way = Callable[[Front, Sandbox, str], None]
SAVE_SECONDS = 2


def start(box: Sandbox, script: str) -> int:
    """The script begins only once its start has been answered, which the gate would hold too."""
    command = box.commands.run(f"read; {script}", True, user="root", stdin=True, timeout=0)
    threading.Thread(target=send_line, args=[box, command.pid], daemon=True).start()
    return command.pid


def send_line(box: Sandbox, pid: int) -> None:
    # The test may kill the host before this has its answer.
    with suppress(SandboxException, httpx.HTTPError):
        box.commands.send_stdin(pid, "\n")


def terminal(_: Front, box: Sandbox, save: str) -> None:
    shell = box.pty.create(PtySize(24, 80), user="root", timeout=0)
    box.pty.send_stdin(shell.pid, f"{save}; echo to''ld\n".encode())
    shown = b""
    for _, _, piece in shell:
        if b"told" in (shown := shown + piece):
            return
    pytest.fail(f"the terminal has ended after {shown!r}")


def processes(_: Front, box: Sandbox, save: str) -> None:
    pid = start(box, save)
    eventually(lambda: pid not in [it.pid for it in box.commands.list()])


def file(_: Front, box: Sandbox, save: str) -> None:
    def is_read() -> bool:
        with suppress(FileNotFoundException):
            return box.files.read("/dev/shm/told") == "told\n"
        return False

    start(box, f"{save}; echo told > /dev/shm/told")
    eventually(is_read)


def watch(_: Front, box: Sandbox, save: str) -> None:
    watcher = box.files.watch_dir("/work")
    start(box, f"{save}; touch /work/told")
    eventually(lambda: "told" in [it.name for it in watcher.get_new_events()])


def port(front: Front, box: Sandbox, save: str) -> None:
    def answers() -> bool:
        headers = {"Host": box.get_host(8000)}
        return httpx.get(f"{front.url}/passwd", headers=headers, timeout=PATIENCE).is_success

    start(box, f"{save}; httpd -f -p 8000 -h /etc")
    eventually(answers)


def is_pack(request: Request) -> bool:
    return request.method == "PUT" and "/packs/" in request.path


def survives_being_heard(scene: Scene, way: Way, save: str, delay: float) -> bool:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc", "--e2b")
    front = Front.of(cluster)
    box, host = front.create(), cluster.pid("host-0")
    output(box, "true")
    proxy.rule = lambda request: time.sleep(delay) if is_pack(request) else None
    way(front, box, save)
    os.kill(host, signal.SIGKILL)
    files = cluster.call("ls", f"{session_of(box)}@saved", "work")["files"]
    return SIZE in [it["size"] for it in files]


@pytest.mark.parametrize("way", [terminal, processes, file, watch, port])
def test_a_sync_that_the_sdk_has_heard_of_survives_the_host(scene: Scene, way: Way) -> None:
    promise(survives_being_heard(scene, way, SAVE, SAVE_SECONDS))


@pytest.mark.parametrize("way", [terminal, port])
def test_the_same_write_is_lost_with_no_sync(scene: Scene, way: Way) -> None:
    """Nothing but the gate holds these answers, so the test above can fail."""
    assert not survives_being_heard(scene, way, WRITE, 2 * PATIENCE)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_store_that_refuses_only_packs_passes_for_no_timeout(scene: Scene) -> None:
    """The servers stay sound, so only the host knows of the stall, and its gate is shut."""
    cluster, proxy = scene.up_behind_proxy("--runtime=runc", "--e2b")
    box = Front.of(cluster).create()
    output(box, "true")
    proxy.rule = lambda request: Reply(503) if is_pack(request) else None
    with pytest.raises(SandboxException) as raised:
        output(box, f"{SAVE}; echo done", user="root", timeout=10)
    promise("Do not score it" in str(raised.value), raised.value)
