import json
import random
import subprocess
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from rig import BINARY, PATIENCE, eventually, running

import forklog
from forklog import _servers


@contextmanager
def losing_replies(cluster, count):
    """A proxy that passes calls on, and hangs up on the first `count` forks after they have run."""
    bodies = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.answer(200, b"ok")

        def do_POST(self):
            body = self.rfile.read(int(self.headers["content-length"]))
            reply = cluster.post(self.path.removeprefix("/v1/"), content=body)
            if self.path == "/v1/fork":
                bodies.append(body)
            if len(bodies) > count:
                self.answer(reply.status_code, reply.content)

        def answer(self, status, body):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_port}", bodies
        proxy.shutdown()


def test_a_call_whose_replies_are_lost_happens_once(cluster, client, session):
    with (
        losing_replies(cluster, 3) as (url, bodies),
        cluster.client(url, token=cluster.admin_token) as unlucky,
    ):
        children = unlucky.fork(session, 2).children
    assert len(bodies) >= 4
    copies = [json.loads(body) for body in bodies]
    attempts = [copy.pop("attempt") for copy in copies]
    assert all(copy == copies[0] for copy in copies)
    assert len({it["series"] for it in attempts}) == 1
    numbers = [(it["number"], it["oldest_awaited"]) for it in attempts]
    assert sorted(numbers) == [(n, n) for n in range(len(bodies))]
    assert [it.session for it in client.graph(session).sessions] == [session, *children]


def test_calls_draw_nothing_from_the_trainers_generator(cluster, session):
    before = random.getstate()
    with (
        losing_replies(cluster, 1) as (url, _),
        cluster.client([url, url], token=cluster.admin_token) as unlucky,
    ):
        unlucky.fork(session)
    assert random.getstate() == before


def test_giving_up_tells_the_key_to_go_on_with(cluster, client, session):
    with (
        losing_replies(cluster, float("inf")) as (url, bodies),
        cluster.client(url, token=cluster.admin_token, timeout=5) as unlucky,
        pytest.raises(forklog.Unavailable) as failure,
    ):
        unlucky.fork(session, 2)
    assert {json.loads(body)["key"] for body in bodies} == {failure.value.key}
    children = client.fork(session, 2, key=failure.value.key).children
    assert [it.session for it in client.graph(session).sessions] == [session, *children]


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_calls_move_to_another_server(own_cluster, tree, fault):
    with own_cluster.client() as client:
        session = client.create(client.import_dir(tree))
        in_use = client.status().server
        own_cluster.cli("cluster", fault, in_use)
        # It has no deadline, so only the server's silence can end the first attempt.
        assert client.check().problems == []
        assert client.status().server != in_use
        with client.spawn(session, 2) as forks:
            assert (forks[1].path / "file").read_text() == "first\n"


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_calls_about_a_lease_go_to_its_leader_until_that_fails(
    own_cluster, tree, monkeypatch, fault
):
    send, urls = _servers.Servers._send, []

    async def noting(servers, url, name, body):
        urls.append(url)
        return await send(servers, url, name, body)

    with own_cluster.client() as client:
        lease = client.resume(client.create(client.import_dir(tree))).lease
        shard, nodes = int(lease.split("-")[1], 16), own_cluster.nodes()
        leader = own_cluster.post("cluster/status", json={}).json()["shards"][shard]["leader"]
        address = nodes[leader]["address"]
        # The leader is the last server that it would choose by itself.
        monkeypatch.setattr(
            _servers._chance, "sample", lambda it, _: sorted(it, key=address.__eq__)
        )
        with own_cluster.client() as caller:
            caller.read_file(lease, "file")
            monkeypatch.setattr(_servers.Servers, "_send", noting)
            caller.read_file(lease, "file")
            assert urls == [address]
            own_cluster.cli("cluster", fault, leader)
            for _ in range(3):
                assert caller.read_file(lease, "file") == b"first\n"
            assert urls.count(address) == 2


def test_calls_go_to_the_leader_again_after_a_restart_of_every_server(
    own_cluster, tree, monkeypatch
):
    send, urls, last_choice = _servers.Servers._send, [], None

    async def noting(servers, url, name, body):
        urls.append(url)
        # The leader is the last server that it would choose by itself.
        if last_choice:
            servers._urls.sort(key=last_choice.__eq__)
        return await send(servers, url, name, body)

    servers = [name for name in own_cluster.nodes() if name.startswith("server")]
    with own_cluster.client() as client:
        lease = client.resume(client.create(client.import_dir(tree))).lease
    monkeypatch.setattr(_servers.Servers, "_send", noting)
    with own_cluster.client(timeout=2) as caller:
        for server in servers:
            own_cluster.cli("cluster", "kill", server)
        while len(set(urls)) < len(servers):
            with pytest.raises(forklog.Unavailable):
                caller.read_file(lease, "file")
        for server in servers:
            own_cluster.cli("cluster", "restart", server)

        def is_direct():
            nonlocal last_choice
            shards = own_cluster.post("cluster/status", json={}).json()["shards"]
            leader = own_cluster.nodes().get(shards[int(lease.split("-")[1], 16)]["leader"], {})
            last_choice = leader.get("address")
            urls.clear()
            with suppress(forklog.Unavailable):
                for _ in range(3):
                    caller.read_file(lease, "file")
            return urls == [last_choice] * 3

        eventually(is_direct)


def test_a_child_of_a_killed_host_carries_on_elsewhere(own_cluster, tree):
    with own_cluster.client() as client:
        session = client.create(client.import_dir(tree))
        with client.spawn(session, 1, hosts=["host-0"]) as forks:
            (forks[0].path / "file").write_text("saved")
            forks[0].sync()
            own_cluster.cli("cluster", "kill", "host-0")
            assert (forks.take_over(0, host="host-1").path / "file").read_text() == "saved"


def test_a_killed_holder_is_never_passed_over_in_silence(own_cluster, tree):
    with own_cluster.client() as client:
        session = client.create(client.import_dir(tree))
        workspace = client.resume(session, host="host-0")
        (workspace.path / "file").write_text("saved")
        saved = workspace.sync()
        own_cluster.cli("cluster", "kill", "host-0")
        with pytest.raises(forklog.Held, match=f"{session}@saved"):
            client.fork(session)
        assert client.fork(f"{session}@saved").position == saved.position
        with pytest.raises(forklog.Fenced) as refusal:
            workspace.pause()
        assert refusal.value.position == saved.position


def test_a_save_that_advances_outlasts_the_timeout(tree):
    with running("--host-arg=--gbit-max=0.02") as cluster, cluster.client() as patient:
        workspace = patient.resume(patient.create(patient.import_dir(tree)))
        # That link takes 16 seconds to carry this.
        (workspace.path / "large").write_bytes(random.randbytes(40 << 20))
        with cluster.client(timeout=3) as hasty:
            saved = hasty.pause(workspace.lease)
        assert next(patient.ls(saved, "large")).size == 40 << 20


def test_tls_trusts_only_the_given_authority(own_cluster, tmp_path, tree, monkeypatch):
    ip = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}.254"
    secrets, url = own_cluster.directory / "secrets", f"https://{ip}:17400"
    store = own_cluster.nodes()["store"]["address"] + "/forklog"
    own_cluster.cli("certs", "server", ip, "--authority", secrets, "--out", tmp_path / "server")
    own_cluster.cli("certs", "host", "--authority", tmp_path / "other", "--out", tmp_path / "host")
    for node in "server-0", "server-1":
        own_cluster.cli("cluster", "kill", node)
    command = [BINARY, "server", "--listen", f"{ip}:17400", "--credentials", tmp_path / "server"]
    command += ["--store", store, "--store-credentials", secrets / "stand-in-keys"]
    monkeypatch.setenv("FORKLOG_URL", url)
    monkeypatch.setenv("FORKLOG_TOKEN", own_cluster.admin_token)
    # It is saved as an editor might, with a byte order mark, a comment and CRLF.
    edited = f"\ufeff# Autorit\u00e9\n\ufeff{(secrets / 'ca.pem').read_text()}"
    (tmp_path / "edited.pem").write_text(edited, "utf-8", newline="\r\n")
    monkeypatch.setenv("FORKLOG_CA", str(tmp_path / "edited.pem"))
    with subprocess.Popen(command, env=own_cluster.environment) as server:
        try:
            with forklog.Client(timeout=PATIENCE) as client:
                assert client.read(client.import_dir(tree), "file") == b"first\n"
            with (
                forklog.Client(ca=tmp_path / "other/ca.pem", timeout=5) as stranger,
                pytest.raises(forklog.Unavailable, match="CERTIFICATE_VERIFY_FAILED"),
            ):
                stranger.status()
        finally:
            server.kill()


@pytest.mark.parametrize(
    ("arguments", "error", "words"),
    [
        ({"url": "http://server.invalid", "token": "t"}, forklog.Invalid, "in the clear"),
        ({"url": "server:7400", "token": "t"}, forklog.Invalid, "not a server's URL"),
        ({"url": "https://127.0.0.1"}, forklog.Denied, "no token"),
        ({"url": "https://127.0.0.1", "token": "a\nb"}, forklog.Invalid, "line break"),
        ({"url": "https://127.0.0.1", "token": "t", "ca": "/absent"}, forklog.Invalid, "/absent"),
        ({"cluster": "/absent"}, forklog.Unavailable, "no cluster"),
    ],
)
def test_bad_settings_are_refused_before_anything_is_sent(arguments, error, words):
    with pytest.raises(error, match=words):
        forklog.Client(**arguments)
