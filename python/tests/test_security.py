"""Every endpoint with every kind of token. `crates/cli/tests/security.rs` has the binary calls."""

import base64
import re
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from rig import PATIENCE, kind_of, sh

import forklog

READS = """quota cluster/overview top
    list show log graph list-bases show-base ls cat diff check export hosts unsaved
    cluster/status files/open files/chunks pack/read du get check/progress show-lease
    build-cache cluster/strangers is-own-mount notices get/stream stream/check-reading"""
WRITES = """label leave-queue create resume sync pause fork spawn merge delete delete-base trim gc
    import import/begin import/write import/touch import/finish import/finish-local import/files
    merge-many import/share import/index pull commit renew renew-many
    build build/plan roll-back
    exec exec/read exec/write exec/control exec/kill exec/list services processes forward put
    put/stream exec/output exec/input stream/check-writing"""
STREAMS = ["/v1/put/stream", "/v1/get/stream", "/v1/exec/output", "/v1/exec/input"]
BETWEEN_NODES = ("server/", "host/", "mount/", "cache/")


def name_in(path):
    return re.sub(r"^/v\d+/", "", path)


def version_of(name):
    return 10 if name.startswith(BETWEEN_NODES) else 1


def must_wait_for_upgrade(path):
    """A caller of an older version can wait."""
    name = name_in(path)
    return name != path and int(path.split("/")[1][1:]) < version_of(name)


def scopes_for(path):
    """The policy, written apart from the code. Whatever is not named here is for admins."""
    name = name_in(path)
    if path == "/openapi.json":
        return {"admin", "host", "client", "read-only"}
    if name in READS.split() or path == "/metrics":
        return {"admin", "client", "read-only"}
    if name in WRITES.split():
        return {"admin", "client"}
    if name.startswith(("host/", "mount/", "cache/")):
        return {"admin", "host"}
    return {"admin"}


def endpoints(cluster, node):
    """The method, URL and path of each, as the node's own router lists them."""
    url = cluster.nodes()[node]["address"]
    calls = cluster.request("GET", f"{url}/calls", cluster.admin_token).json()
    assert len(calls) > 5
    posts, gets = [call["name"] for call in calls], ["/metrics", "/calls"]
    if node.startswith("server"):
        posts, gets = [*posts, "import", "export"], [*gets, "/openapi.json", *STREAMS]
    found = [("POST", f"/v{n + 1}/{name}") for name in posts for n in range(version_of(name))]
    found += [("GET", path) for path in gets]
    return [(method, url + path, path) for method, path in found]


@pytest.mark.parametrize("node", ["server-0", "host-0"])
def test_each_endpoint_admits_only_its_scopes(own_cluster, node, tmp_path):
    cluster = own_cluster
    scopes = ["admin", "host", "client", "read-only"]
    valid = {scope: cluster.token("--scope", scope) for scope in scopes}
    expired = cluster.token("--scope", "admin", "--expires", "1s")
    cluster.cli("certs", "server", "--authority", tmp_path / "other", "--out", tmp_path / "node")
    claims = valid["admin"].split(".")[1]
    header, _, signature = valid["read-only"].split(".")
    unsigned = base64.urlsafe_b64encode(b'{"typ":"JWT","alg":"none"}').decode().rstrip("=")
    bad = {
        "no": None,
        "an expired": expired,
        "another cluster's": (tmp_path / "node/token").read_text().strip(),
        "an edited": f"{header}.{claims}.{signature}",
        "an unsigned": f"{unsigned}.{claims}.",
    }
    time.sleep(1.1)
    for method, url, path in endpoints(cluster, node):
        for name, token in (valid | bad).items():
            # No call can make sense of this, so one that is let in changes nothing.
            reply = cluster.request(method, url, token, content=b"\xff" * 32)
            allowed = ("ok", "invalid") if name in scopes_for(path) else ("denied",)
            if must_wait_for_upgrade(path) and name in scopes_for(path):
                allowed = ("unavailable",)
            assert kind_of(reply) in allowed, f"{path} with {name} token: {reply.text}"


def calls_on(session, lease, base):
    """A well-formed request for every JSON call."""
    return {
        **{name: {"session": session} for name in ["show", "log", "graph", "check"]},
        **{name: {"session": session} for name in ["unsaved", "delete"]},
        **{name: {"at": session, "path": "file"} for name in ["ls", "cat", "export"]},
        **{name: {"lease": lease} for name in ["sync", "pause", "renew", "show-lease"]},
        **{name: {"from": session, "count": 1, "key": name} for name in ["fork", "spawn"]},
        **{name: {"base": base} for name in ["show-base", "delete-base"]},
        **{name: {} for name in ["list", "list-bases", "hosts", "gc", "cluster/status"]},
        "create": {"base": base, "key": "k"},
        "resume": {"session": session, "takeover": True, "key": "k"},
        "roll-back": {"lease": lease, "to": session, "key": "back"},
        "notices": {"hosts": ["host-0"]},
        "merge-many": {"from": [session], "into": session, "key": "k"},
        "merge": {"from": session, "into": session, "key": "k"},
        "diff": {"to": session},
        "commit": {"from": session, "name": "n", "key": "k"},
        "renew-many": {"leases": [lease]},
        "pull": {"reference": "127.0.0.1:1/none"},
        "build": {"key": "k", "dockerfile": "FROM scratch", "name": "built"},
        "build/plan": {"dockerfile": "FROM scratch"},
        "build-cache": {},
        "du": {"by": "base"},
        "label": {"session": session, "labels": {"a": "b"}, "key": "label"},
        "leave-queue": {"session": session, "key": "k"},
        "quota": {"namespace": "red"},
        "cluster/overview": {},
        "top": {},
        "exec": {"lease": lease, "key": "k", "command": ["true"]},
        "exec/read": {"lease": lease, "key": "k", "stdout_offset": 0, "stderr_offset": 0},
        "exec/write": {"lease": lease, "key": "k", "offset": 0},
        "exec/control": {"lease": lease, "key": "k", "id": "1"},
        "exec/kill": {"lease": lease, "key": "k"},
        "services": {"lease": lease},
        "processes": {"lease": lease},
        "exec/list": {"lease": lease},
        "forward": {"lease": lease, "port": 80},
        "put": {"lease": lease, "key": "k", "files": [{"path": "file"}]},
        "get": {"lease": lease, "path": "file"},
        "trim": {"session": session, "before": 1},
    }


def in_binary(lease):
    """Each number of the id is a varint."""
    encoded = bytearray()
    for number in (int(part, 16) for part in lease.split("-")[1:]):
        while number > 0x7F:
            encoded.append(number & 0x7F | 0x80)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


def test_a_family_token_reaches_nothing_outside_its_family(cluster, client, session, tmp_path):
    base = client.show(session).base
    own = client.create(base)
    token = cluster.token("--family", own)
    with client.resume(session) as other:
        requests = calls_on(session, other.lease, base)
        for node in "server-0", "host-0":
            for method, url, path in endpoints(cluster, node):
                name = name_in(path)
                if name.startswith(("import/", "files/", "pack/")) or path == "/openapi.json":
                    continue
                query = {"key": "k"} if name == "import" else {}
                body = {"json": requests.get(name)}
                if name == "is-own-mount":
                    body = {"content": in_binary(other.lease) + b"\x01h\x01a"}
                if name.startswith("stream/"):
                    body = {"content": in_binary(other.lease) + b"\x00"}
                if path in STREAMS:
                    query = {"lease": other.lease, "key": "k"}
                reply = cluster.request(method, url, token, params=query, **body)
                assert kind_of(reply) == "denied", f"{path}: {reply.text}"

    with cluster.client(token=token) as confined:
        for call in [
            lambda: confined.merge(session, own),
            lambda: confined.merge(session, own, dry_run=True),
            lambda: confined.merge(own, session),
            lambda: list(confined.diff(own, since=session)),
            lambda: list(confined.diff(session, since=own)),
            lambda: list(confined.diff(own, since=base)),
            lambda: confined.export(base, tmp_path / "no"),
            lambda: confined.check(),
        ]:
            with pytest.raises(forklog.Denied):
                call()
        with confined.spawn(own, 1) as forks:
            (forks[0].path / "file").write_text("second")
        assert confined.merge(forks[0].session, own).applied
        confined.export(own, tmp_path / "own")
        assert (tmp_path / "own/file").read_text() == "second"

    # A cursor from another family does not lead into it.
    client.fork(session, 2)
    body = {"session": own, "after": session}
    page = cluster.request("POST", f"{cluster.url}/v1/graph", token, json=body).json()
    assert {it["session"] for it in page["sessions"]} <= {own, forks[0].session}


def test_secrets_stay_out_of_logs_process_lists_and_workspaces(cluster, client, session):
    token, expired = cluster.token(), cluster.token("--expires", "0s")
    replies = [cluster.request("GET", f"{cluster.url}/calls", it).text for it in (token, expired)]
    cluster.environment["FORKLOG_TOKEN"] = token
    try:
        look = "env; cat /proc/$PPID/cmdline /proc/self/mountinfo; getfattr -Rd -m - . ; ls -aR"
        from_inside = cluster.cli("run", session, "--", "sh", "-c", look)
    finally:
        del cluster.environment["FORKLOG_TOKEN"]
    assert "FORKLOG_LEASE" in from_inside

    gather = """awk 1 token nodes/*/credentials/*token; grep -hv -e ----- secrets/*.key
        sed -n 's/^aws_secret_access_key *= *//p' secrets/stand-in-keys"""
    secrets = [token, expired, *sh(gather, cluster.directory).decode().split()]
    places = {"a workspace": from_inside, "errors": "".join(replies)}
    places["metrics"] = cluster.get("/metrics").text
    for name, node in cluster.nodes().items():
        places[f"{name}'s log"] = (cluster.directory / "nodes" / name / "log").read_text()
        places[f"{name}'s command"] = Path(f"/proc/{node['pid']}/cmdline").read_text()
    assert [name for name, text in places.items() if any(it in text for it in secrets)] == []


def test_requests_past_a_limit_are_refused_and_change_nothing(cluster, client, session):
    for call in [
        lambda: client.fork(session, 10_001),
        lambda: client.spawn(session, 2**32 - 1),
        lambda: client.fork(session, key="k" * 1025),
        lambda: client.fork(session, labels={str(n): "" for n in range(17)}),
        lambda: client.fork(session, labels={"a": "x" * 1024}),
        lambda: client.fork(session, 10_000, labels={"a": "x" * 1000}),
        lambda: client.fork(session, labels={"a": "x" * (30 << 20)}),
        lambda: list(client.sessions(page_size=1001)),
    ]:
        with pytest.raises(forklog.Invalid):
            call()
    read = {"at": session, "path": "file", "length": (8 << 20) + 1}
    assert kind_of(cluster.post("cat", json=read)) == "invalid"
    assert len(client.graph(session).sessions) == 1


def test_a_client_follows_its_token_file(cluster, session, tmp_path, monkeypatch):
    file = tmp_path / "token"
    file.write_text(f"\ufeff{cluster.token('--scope', 'read-only')}\r\n")
    monkeypatch.setenv("FORKLOG_TOKEN_FILE", str(file))
    with cluster.client() as client:
        file.write_text("")
        time.sleep(1.1)
        assert client.show(session).session == session
        with pytest.raises(forklog.Denied, match="does not allow"):
            client.fork(session)
        file.write_text(cluster.token())
        time.sleep(1.1)
        assert len(client.fork(session).children) == 1


def test_a_token_past_its_rate_is_told_to_wait_and_the_client_does(cluster, client, session):
    token = cluster.token("--rate", "1")

    def until_refused(name):
        replies = (cluster.request("POST", f"{cluster.url}/v1/{name}", token) for _ in range(1000))
        return next(reply for reply in replies if reply.status_code == 429)

    with cluster.client(cluster.url, token=token) as slow:
        for name in "hosts", "import", "export":
            refusal = until_refused(name)
            assert kind_of(refusal) == "unavailable"
            assert refusal.headers["retry-after"] == "1"
        children = [slow.fork(session).children[0] for _ in range(3)]
    assert [it.session for it in client.graph(session).sessions] == [session, *children]


@pytest.mark.parametrize(
    ("name", "scope", "size", "status"),
    [
        ("fork", "client", (1 << 20) + 1, b"400"),
        ("import/write", "client", (32 << 20) + 1, b"400"),
        ("import/write", "read-only", 1000, b"403"),
    ],
)
def test_a_refusal_does_not_wait_for_the_body(cluster, name, scope, size, status):
    server, token = urlsplit(cluster.url), cluster.token("--scope", scope)
    head = f"POST /v1/{name} HTTP/1.1\nHost: a\nAuthorization: Bearer {token}\n"
    with socket.create_connection((server.hostname, server.port), PATIENCE) as connection:
        connection.sendall(f"{head}Content-Length: {size}\n\n".replace("\n", "\r\n").encode())
        assert connection.makefile("rb").readline().split()[1] == status
