"""A build reads each name once, and gives its own only if its caller hears of a success."""

import threading
from pathlib import Path

import pytest

import forklog
from harness import PATIENCE, Cluster, Result, Scene, eventually
from harness.loads import tar_of
from harness.paced_registry import PacedRegistry
from harness.proxies import Request

from .tools import GATE, build, context, follow, request, stored, waiting_step


def version(text: str) -> str:
    return f"COPY <<END /version\n{text}\nEND\n"


def test_a_repeated_request_gets_the_first_outcome_and_moves_nothing(scene: Scene) -> None:
    cluster = scene.up()
    calls = [request(it, f"FROM scratch\n{version(it)}") for it in ("old", "cancelled")]
    calls.append(request("on itself", "FROM built\nENV TIMES=x$TIMES"))
    first = [follow(cluster, it | {"cancel": it["key"] == "cancelled"}) for it in calls]
    assert first[1]["kind"] == "interrupted"
    cluster.call("cluster", "restart", "server-0")
    assert [follow(cluster, it) for it in calls] == first
    assert cluster.call("show", "built")["base"] == first[2]["base"]
    assert follow(cluster, request("k" * 1025, "FROM scratch"))["kind"] == "invalid"


def test_a_build_takes_no_name_from_one_that_began_later(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    earlier = cluster.start("build", context(f"FROM busybox\n{GATE}"), "--name=built")
    with cluster.client() as client:
        step = waiting_step(client)
        later = build(cluster, context("FROM busybox")).ok().json["base"]
        client.write_file(step.lease, "/go", "")
        assert client.read(Result.of(earlier).ok().out.strip(), "tries") == b"begun\n"
        assert client.show_base("built").base == later


def test_a_build_gives_no_name_until_its_caller_is_heard_again(cluster: Cluster) -> None:
    """A caller that is killed is not, and nor is one whose token has expired."""
    cluster.image("", "--name=busybox")
    call = request("k", f"FROM busybox\n{GATE}")
    cluster.post("build", json=call)
    with cluster.client() as client:
        client.write_file(waiting_step(client).lease, "/go", "")
    # This one waits for the same step, and then has more to do.
    build(cluster, context(f"FROM busybox\n{GATE}\nRUN true"), name="other").ok()
    assert "built" not in stored(cluster)["bases"]
    assert follow(cluster, call)["base"] == cluster.call("show", "built")["base"]


def test_a_build_that_is_cancelled_in_its_last_commit_succeeds(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    is_naming, may_commit = threading.Event(), threading.Event()

    def hold(write: Request) -> None:
        if "/log/" in write.path and b"a-rare-name" in write.body:
            is_naming.set()
            may_commit.wait(PATIENCE)

    proxy.rule, call = hold, request("k", "FROM scratch", name="a-rare-name")
    caller = threading.Thread(target=follow, args=[cluster, call])
    caller.start()
    assert is_naming.wait(PATIENCE)
    threading.Timer(2, may_commit.set).start()
    outcome = follow(cluster, call | {"cancel": True})
    caller.join()
    assert outcome.get("base") == cluster.call("show", "a-rare-name")["base"], outcome


def test_a_build_follows_no_name_that_moves_even_if_it_restarts(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    build(cluster, context(f"FROM busybox\n{version('first')}"), name="lib").ok()
    cluster.base("echo first > file", "--name=ctx")
    text = f"FROM lib\n{GATE}\nFROM lib:latest\nCOPY --from=0 /version /earlier\nCOPY file /"
    call = request("k", text, context="ctx")
    cluster.post("build", json=call)
    with cluster.client() as client:
        lost = waiting_step(client)
        build(cluster, context(f"FROM busybox\n{version('second')}"), name="lib").ok()
        cluster.base("echo second > file", "--name=ctx", "--from=ctx")
        cluster.call("cluster", "restart", "server-0")
        eventually(lambda: cluster.post("build", json=call).is_success)
        client.write_file(waiting_step(client, lost.lease).lease, "/go", "")
        base = follow(cluster, call)["base"]
        assert [client.read(base, it) for it in ("version", "earlier", "file")] == [b"first\n"] * 3


def test_a_builds_pull_leaves_the_name_with_a_base_that_got_it_meanwhile(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    cluster = scene.up(f"--allow-registry=http://{registry.address}")
    Path("layer.tar").write_bytes(tar_of({"file": b"pulled"}))
    name, is_pulling, may_pull = (
        registry.add("lib", Path("layer.tar")),
        threading.Event(),
        threading.Event(),
    )

    def hold(blob: Path, _: int) -> None:
        if blob.read_bytes()[:1] != b"{":
            is_pulling.set()
            may_pull.wait(PATIENCE)

    registry.before = hold
    running = cluster.start("build", context(f"FROM {name}"), "--name=built")
    assert is_pulling.wait(PATIENCE)
    imported = cluster.base("true", f"--name={name}")
    may_pull.set()
    Result.of(running).ok()
    assert cluster.call("show", name)["base"] == imported
    assert cluster.cli("cat", "built", "file") == "pulled"


def test_builds_that_race_for_one_name_all_succeed(scene: Scene) -> None:
    cluster = scene.up("--profile=s3")
    directory = context("FROM scratch\nARG N\nENV N=$N")
    running = [
        cluster.start("build", directory, f"--build-arg=N={n}", "--name=built") for n in range(24)
    ]
    bases = {Result.of(it).ok().out.strip() for it in running}
    assert len(bases) == 24 and cluster.call("show", "built")["base"] in bases


@pytest.mark.parametrize("caller", ["command", "python"])
def test_a_build_that_gives_its_name_is_never_denied(
    scene: Scene, caller: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The caller's token is refused from the moment in which the name is being stored."""
    (cluster, proxy), file = scene.up_behind_proxy(), scene.directory / "own-token"
    file.write_text(cluster.admin_token)
    directory, may_commit = context("FROM scratch"), threading.Event()

    def hold(write: Request) -> None:
        if "/log/" in write.path and b"a-rare-name" in write.body:
            file.write_text("refused")
            may_commit.wait(PATIENCE)

    proxy.rule = hold
    if caller == "command":
        done = build(cluster, directory, f"--token-file={file}", name="a-rare-name")
        assert done.kind == "unavailable" and "may have given" in done.out, done
    else:
        monkeypatch.setenv("FORKLOG_TOKEN_FILE", str(file))
        client = cluster.client()
        with client, pytest.raises(forklog.Unavailable, match="may have given"):
            client.build(directory, name="a-rare-name")
    may_commit.set()
    # A later write that has the name, or another copy of this one, spoils that file again.
    monkeypatch.delenv("FORKLOG_TOKEN_FILE", raising=False)
    assert "a-rare-name" in stored(cluster)["bases"]
