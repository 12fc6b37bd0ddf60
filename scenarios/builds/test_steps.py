"""The cache of steps, and what becomes of a step that fails, is cancelled or loses a node."""

import asyncio
import signal
from pathlib import Path

import pytest

import forklog
from harness import PATIENCE, Cluster, Result, Scene, eventually, sh

from .tools import GATE, build, cached, context, stored, waiting_step

RANDOM = "head -c 16 /dev/urandom | sha1sum"
GATED = f"""FROM busybox
RUN {RANDOM} > /first
{GATE}
"""


@pytest.mark.parametrize("shards", [1, 4])
def test_steps_are_cached_by_their_inputs_and_can_be_freed(scene: Scene, shards: int) -> None:
    cluster = scene.up("--runtime=runc", shards=shards)
    cluster.image("", "--name=busybox")
    dockerfile = """
        FROM busybox AS tools
        RUN seq 100000 > /numbers
        FROM busybox
        COPY --from=tools /numbers /
        COPY data /
        ARG TOKEN
        RUN echo "$TOKEN" | wc -c > /length
        ENV A=b"""
    directory, secret = context(dockerfile, "seq 5 90000 > data"), "--build-arg=TOKEN=sesame"
    first = build(cluster, directory, secret)
    assert cached(first) == [True, False, True, False, False, False, False, False]
    sh("touch -d 2001-01-01 data; chown 9 data; echo unused > other", directory)
    again = build(cluster, directory, secret)
    assert all(cached(again)) and again.json["base"] == first.json["base"]
    assert cached(build(cluster, directory, "--build-arg=TOKEN=x")).index(False) == 6
    for change in ("chmod +x data", "printf 6 | dd of=data conv=notrunc status=none"):
        sh(change, directory)
        assert cached(build(cluster, directory, secret)).index(False) == 4
    assert cached(build(cluster, directory, "--target=tools", "--no-cache", name="t")) == [
        True,
        False,
    ]
    assert "sesame" not in cluster.cli("build-cache") + first.out + first.err

    assert cluster.call("build-cache", "--free", "--older-than=1d")["deleted"] == []
    assert len(cluster.call("build-cache", "--free")["deleted"]) == 14
    with cluster.client() as client:
        for base in [it for it in client.bases() if it.name != "built"]:
            client.delete_base(base.base)
    assert stored(cluster) == {"sessions": [], "bases": ["built"], "steps": []}
    cluster.call("gc")
    cluster.call("check")
    cluster.call("cluster", "restart", "host-0", "--wipe")
    mount = cluster.resume(cluster.create("built"))
    read = cluster.exec(mount, "seq 100000 | cmp - /numbers && cat /length /data").ok().out
    assert read == "7\n" + (directory / "data").read_text()
    cluster.call("delete", "--force", mount.session, "built")
    eventually(lambda: cluster.call("gc")["bytes_stored"] == 0)


def test_many_callers_take_each_step_once(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", servers=2, shards=2)
    cluster.image("", "--name=busybox")
    directory = context(f"FROM busybox\nCOPY Dockerfile /\nRUN {RANDOM} > /made")

    async def one(number: int) -> forklog.models.Built:
        async with forklog.AsyncClient(cluster=cluster.directory, timeout=PATIENCE) as client:
            return await client.build(directory, name=f"task-{number % 2}")

    async def together() -> list[forklog.models.Built]:
        return await asyncio.gather(*map(one, range(64)))

    builds = asyncio.run(together())
    assert [sum(not it.steps[n].cached for it in builds) for n in range(3)] == [0, 1, 1]
    assert len({it.base for it in builds}) == 2
    assert cluster.cli("cat", "task-0", "made") == cluster.cli("cat", "task-1", "made")
    assert sorted(stored(cluster)["bases"]) == ["busybox", "task-0", "task-1"]


def test_a_failed_or_cancelled_step_leaves_nothing(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    failing = "FROM busybox\nCOPY . /in\n\nRUN seq 200000; echo the cause; exit 7\nRUN true"
    done = build(cluster, context(failing))
    error = done.json["error"]
    assert done.code == 2 and "line 4: RUN seq" in error["message"] and "with 7" in error["message"]
    assert error["hint"].endswith("200000\nthe cause") and "  the cause\n" in done.err
    left = {"sessions": [], "bases": ["busybox"], "steps": ["COPY . /in"]}
    assert stored(cluster) == left

    endless = context("FROM busybox\nRUN echo begun | tee /tries; sleep 1000\nCOPY . /")
    running = cluster.start("build", endless, "--name=built")
    with cluster.client() as client:
        waiting_step(client)
        running.send_signal(signal.SIGINT)
        assert "cancelled" in Result.of(running).err
        assert stored(cluster) == left

        def give_up(event: forklog.models.BuildEvent) -> None:
            if event.kind == "output":
                raise LookupError(event.text)

        with pytest.raises(LookupError, match="begun"):
            client.build(endless, name="built", on_event=give_up)
        assert stored(cluster) == left


def test_a_lost_host_or_server_repeats_only_its_step(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", servers=2, hosts=2)
    cluster.image("", "--name=busybox")
    running = cluster.start("build", context(GATED), "--name=built")
    with cluster.client() as client:
        first = waiting_step(client)
        (step,) = client.build_cache()
        cluster.call("cluster", "kill", first.host)
        second = waiting_step(client, first.lease)
        cluster.call("cluster", "kill", client.status().shards[0].leader)
        client.write_file(waiting_step(client, first.lease, second.lease).lease, "/go", "")
        assert "repeating the step" in Result.of(running).ok().err
        assert client.read("built", "first") == client.read(step.base, "first")
        assert client.read("built", "tries") == b"begun\n"
    left = stored(cluster)
    assert (left["sessions"], len(left["steps"])) == ([], 2)


def test_a_build_has_only_its_callers_rights(cluster: Cluster) -> None:
    layout, directory = cluster.layout(), context(f"FROM busybox\nRUN {RANDOM} > /made")
    ours, theirs = (cluster.client(token=cluster.token("--namespace", it)) for it in ("a", "b"))
    with ours, theirs:
        for client in (ours, theirs):
            client.import_image(layout, name="busybox")
            assert not client.build(directory, name="built").steps[1].cached
        (step,), (other,) = ours.build_cache(), theirs.build_cache()
        assert ours.read("built", "made") != theirs.read("built", "made")
        for text in (f"FROM {other.base}", f"FROM scratch\nCOPY --from={other.base} /made /"):
            with pytest.raises(forklog.Denied):
                ours.build(context(text), name="copy")
        with pytest.raises(forklog.Denied, match="may not pull"):
            ours.build(context("FROM 127.0.0.1:1/none"), name="copy")
        ours.build(context(f"FROM {step.base}"), name="copy")
    Path("empty").write_text("FROM scratch")
    for scope in (["--scope", "read-only"], ["--family", cluster.create()]):
        with cluster.client(token=cluster.token(*scope)) as client, pytest.raises(forklog.Denied):
            client.build(".", file="empty", name="built")
