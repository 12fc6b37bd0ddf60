"""Commands, terminals, files, watches and ports, through E2B's own SDK."""

import hashlib
import http.client
import io
import json
import os
import select
import socket
import ssl
import struct
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import httpx
import pytest

from e2b import (
    AuthenticationException,
    CommandExitException,
    FileNotFoundException,
    FileType,
    InvalidArgumentException,
    PtySize,
    SandboxException,
    TimeoutException,
)
from harness import PATIENCE, Scene, eventually, sh
from harness.fronts import Front, output


def test_a_command_gives_its_own_output_and_status(front: Front) -> None:
    box = front.create()
    with pytest.raises(CommandExitException) as failed:
        output(box, "echo $A $PWD $(id -u); echo no >&2; exit 7", envs={"A": "a"}, user="root")
    ending = failed.value
    assert (ending.stdout, ending.stderr, ending.exit_code) == ("a /root 0\n", "no\n", 7)
    assert output(box, "seq 500000") == "".join(f"{it + 1}\n" for it in range(500_000))
    assert output(box, "mkdir a; readlink /proc/self/fd/0") == "/dev/null\n"
    assert output(box, "pwd", cwd="a") == "/home/user/a\n"
    for options in ({"cwd": "/missing"}, {"user": "nobody"}):
        with pytest.raises(InvalidArgumentException, match=r"missing|nobody"):
            output(box, "true", **options)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_command_is_killed_at_its_timeout(front: Front) -> None:
    box = front.create()
    with pytest.raises(TimeoutException):
        output(box, "sleep 1000", timeout=4)
    eventually(lambda: not box.commands.list())


def test_a_process_has_its_real_id_and_takes_input_and_signals(front: Front) -> None:
    box = front.create()
    echo = box.commands.run("echo $$; cat", background=True, stdin=True, timeout=0, envs={"A": "a"})
    sleeper = box.commands.run("sleep 1000", background=True, timeout=0)
    found = box.commands.list()
    assert [(it.pid, it.envs) for it in found] == [(echo.pid, {"A": "a"}), (sleeper.pid, {})]
    with front.cluster.client() as client:
        listed = client.background_commands(front.session(box)["holder"]["lease"])
    assert [(it.pid, it.input_closed) for it in listed] == [(echo.pid, False), (sleeper.pid, True)]

    echo.send_stdin("one ")
    box.commands.stream_input(echo.pid, ["two ", "", "x" * 1_000_000], timeout=PATIENCE)
    echo.close_stdin()
    assert echo.wait().stdout == f"{echo.pid}\none two {'x' * 1_000_000}"
    with pytest.raises(SandboxException, match="stdin not enabled"):
        sleeper.send_stdin("unheard")
    assert sleeper.kill()
    with pytest.raises(CommandExitException, match="code -1"):
        sleeper.wait()
    assert not sleeper.kill()

    terminal, shown = box.pty.create(PtySize(rows=24, cols=80), timeout=0), bytearray()
    box.pty.resize(terminal.pid, PtySize(rows=30, cols=100))
    box.pty.send_stdin(terminal.pid, b"stty size; exit\n")
    terminal.wait(on_pty=shown.extend)
    assert b"30 100" in shown


def test_a_stream_of_input_is_answered_only_at_its_end(front: Front) -> None:
    """The SDK may take an earlier answer's head for the end, and drop its input with no error."""
    box = front.create()
    pid = box.commands.run("cat > typed", background=True, stdin=True, timeout=0).pid
    connection = http.client.HTTPConnection(urlsplit(front.url).netloc, timeout=PATIENCE)

    def events() -> Iterator[bytes]:
        for event in ({"start": {"process": {"pid": pid}}}, {"data": {"input": {"stdin": "YQ=="}}}):
            message = json.dumps(event).encode()
            yield struct.pack(">BI", 0, len(message)) + message
        eventually(lambda: box.files.exists("typed") and box.files.read("typed") == "a")
        assert not select.select([connection.sock], [], [], 0)[0]

    headers = {"Content-Type": "application/connect+json"} | box.connection_config.sandbox_headers
    connection.request("POST", "/process.Process/StreamInput", events(), headers)
    assert connection.getresponse().read() == b"\0\0\0\0\2{}\2\0\0\0\2{}"


@pytest.mark.parametrize("runtime", ["runc", "runsc"])
def test_files_need_no_program_of_the_images(scene: Scene, runtime: str) -> None:
    front = Front.of(scene.up(f"--runtime={runtime}", "--e2b"))
    box, large = front.create(), os.urandom(3_000_000)
    output(box, "echo old > file; chmod 600 file; ln -s file link; rm -rf /bin", user="root")
    files = box.files

    assert files.write("/root/link", "new").path == "/root/link"
    link = files.get_info("link", user="root")
    assert (link.type, link.symlink_target, link.mode) == (FileType.SYMLINK, "/root/file", 0o600)
    assert files.read("/root/file") == "new"
    files.write_files([{"path": "a/b\\ é", "data": large}, {"path": "a/c/empty", "data": ""}])
    files.write("packed", io.BytesIO(large), gzip=True)
    for path in ("a/b\\ é", "~/packed"):
        assert hashlib.sha256(files.read(path, "bytes")).digest() == hashlib.sha256(large).digest()
    entries = [(it.path, it.owner, it.permissions) for it in files.list("a", depth=2)]
    assert entries == [
        ("/home/user/a/b\\ é", "user", "-rw-r--r--"),
        ("/home/user/a/c", "user", "drwxr-xr-x"),
        ("/home/user/a/c/empty", "user", "-rw-r--r--"),
    ]
    assert "Pid:" in files.read("/proc/self/status")

    assert [files.make_dir("d/e"), files.make_dir("d/e")] == [True, False]
    assert files.rename("a", "new/place").path == "/home/user/new/place"
    files.remove("new")
    assert not files.exists("new")
    for call in (files.read, files.list, files.get_info):
        with pytest.raises(FileNotFoundException):
            call("missing")
    with pytest.raises(InvalidArgumentException, match="directory"):
        files.write("d", large)
    with pytest.raises(AuthenticationException, match="nobody"):
        files.read("packed", user="nobody")


def test_a_watch_has_every_change_from_before_its_poll(front: Front) -> None:
    box = front.create()
    watch = box.files.watch_dir(".", recursive=True, include_entry=True)

    def changes() -> list[str]:
        return [f"{it.type.value} {it.name}" for it in watch.get_new_events()]

    output(box, "mkdir dir")
    assert changes() == ["create dir"]
    box.files.write("dir/file", "text", metadata={"kind": "note"})
    events = watch.get_new_events()
    assert [it.type.value for it in events[:3]] == ["create", "chmod", "write"]
    assert events[-1].entry.metadata == {"kind": "note"}
    output(box, "mv dir moved")
    assert changes() == ["rename dir", "create moved"]
    output(box, "rm moved/file")
    assert [changes(), changes()] == [["remove moved/file"], []]
    assert len(box.fork(timeout=3600)) == 1
    watch.stop()
    with pytest.raises(FileNotFoundException):
        box.files.watch_dir("missing")


def test_a_port_is_reached_by_its_hosts_name_over_tls(front: Front) -> None:
    sh(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test "
        "-addext 'subjectAltName=DNS:*.sandboxes.test' -keyout key.pem -out cert.pem 2>/dev/null",
        Path.cwd(),
    )
    secure = front.another("--tls-cert=cert.pem", "--tls-key=key.pem")
    trust = ssl.create_default_context(cafile="cert.pem")
    box = front.create(domain="sandboxes.test", network={"allow_public_traffic": False})
    token = {"e2b-traffic-access-token": box.traffic_access_token}

    def get(port: int, path: str, headers: dict[str, str], http2: bool = False) -> httpx.Response:
        name = box.get_host(port)
        with httpx.Client(verify=trust, http2=http2, timeout=PATIENCE) as web:
            options = {"headers": {"Host": name} | headers, "extensions": {"sni_hostname": name}}
            return web.get(secure.url + path, **options)

    page = os.urandom(1_000_000)
    box.files.write("page", page)
    output(box, "httpd -p 8000; until nc 127.0.0.1 8000 </dev/null; do :; done")
    assert [get(8000, "/page", token, it).content == page for it in (False, True)] == [True] * 2
    assert get(8000, "/page", {}).status_code == 403
    closed = get(8001, "/", token)
    assert (closed.status_code, "port is not open" in closed.text) == (502, True), closed.text

    signed = urlsplit(box.download_url("page", use_signature_expiration=600)).query
    assert get(49983, f"/files?{signed}", {}).content == page
    assert get(49983, f"/files?{signed.replace('page', '.bashrc')}", {}).status_code == 401

    box.files.write(
        "echo",
        r"""while read -r line && [ ${#line} -gt 1 ]; do :; done
        printf 'HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: echo\r\n\r\n'; exec cat""",
    )
    box.commands.run("nc -ll -p 8002 -e bash echo", background=True, timeout=0)
    output(box, "until netstat -tln | grep :8002; do :; done")
    address = urlsplit(front.url)
    with socket.create_connection((address.hostname, address.port), PATIENCE) as connection:
        head = {"Host": box.get_host(8002), "Connection": "upgrade", "Upgrade": "echo"} | token
        lines = ["GET / HTTP/1.1", *(f"{name}: {value}" for name, value in head.items()), "", ""]
        connection.sendall("\r\n".join(lines).encode())
        answer = connection.makefile("rb")
        status, *_ = iter(answer.readline, b"\r\n")
        assert status.startswith(b"HTTP/1.1 101")
        connection.sendall(b"both ways\n")
        assert answer.readline() == b"both ways\n"
