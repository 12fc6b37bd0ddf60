"""A build deletes all that it made, and nothing else."""

import signal
import time

from harness import Cluster, Result, Scene, eventually

from .tools import GATE, context, follow, request, stored, waiting_step


def test_a_fork_of_a_step_outlives_the_build(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    running = cluster.start("build", context(f"FROM busybox\n{GATE}"), "--name=built")
    with cluster.client() as client:
        step = waiting_step(client)
        fork = cluster.resume(cluster.cli("fork", "--no-sealed", *stored(cluster)["sessions"]))
        client.write_file(step.lease, "/go", "")
    Result.of(running).ok()
    assert stored(cluster)["sessions"] == [fork.session]
    cluster.call("sync", fork.lease)


def test_a_deserted_build_deletes_its_own_context_and_no_other(cluster: Cluster) -> None:
    image = cluster.image("", "--name=busybox")
    named = cluster.base("echo first > file", "--name=ctx")
    heard = cluster.base()
    copy = "FROM busybox\nCOPY file /\n"
    assert "base" in follow(cluster, request("heard", copy, context=heard, temporary_context=True))
    for last, base in {GATE: "ctx", "": cluster.base(), "RUN false": cluster.base()}.items():
        call = request("k", copy + last, context=base, temporary_context=True)
        assert cluster.post("build", json=call).json()["events"]
    later = cluster.base("echo later > file", "--name=ctx", f"--from={named}")
    kept = {image, heard, later, cluster.call("show", "built")["base"]}
    with cluster.client() as client:
        eventually(lambda: {it.base for it in client.bases()} <= kept)
        assert {it.base for it in client.bases()} == kept
    assert stored(cluster)["sessions"] == []


def test_a_stalled_server_does_not_take_its_caller_for_gone(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    text = f"FROM busybox\n{GATE}\nCOPY file /"
    call = request("k", text, context=cluster.base(), temporary_context=True)
    cluster.post("build", json=call)
    with cluster.client() as client:
        waiting_step(client)
        with cluster.frozen("server-0"):
            time.sleep(62)

        def is_built() -> bool:
            # The step may run again, since its lease was not renewed.
            for holder in [it.holder for it in client.sessions() if it.holder]:
                cluster.run("exec", holder.lease, "--", "touch", "/go")
            answer = cluster.post("build", json=call).json()
            assert answer.get("error", {}).get("kind") in (None, "unavailable")
            return bool(answer.get("built"))

        eventually(is_built)
        assert client.read("built", "file") == b"first\n"


def test_a_build_keeps_the_files_of_a_deleted_context(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    files = cluster.base("seq 200000 > file")
    call = request("k", f"FROM busybox\n{GATE}\nCOPY file /", context=files)
    cluster.post("build", json=call)
    with cluster.client() as client:
        step = waiting_step(client)
        client.delete_base(files)
        cluster.call("gc")
        client.write_file(step.lease, "/go", "")
        assert client.read(follow(cluster, call)["base"], "file").endswith(b"\n200000\n")


def test_a_lost_servers_session_goes_although_another_build_takes_its_step(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", servers=2)
    cluster.image("", "--name=busybox")
    directory = context(f"FROM busybox\n{GATE}")
    first = cluster.start("build", directory, "--name=first")
    with cluster.client() as client:
        lost = waiting_step(client)
        first.send_signal(signal.SIGSTOP)
        cluster.call("cluster", "kill", client.status().shards[0].leader)
        second = cluster.start("build", directory, "--name=second")
        client.write_file(waiting_step(client, lost.lease).lease, "/go", "")
    Result.of(second).ok()
    first.send_signal(signal.SIGCONT)
    Result.of(first).ok()
    assert stored(cluster)["sessions"] == []
