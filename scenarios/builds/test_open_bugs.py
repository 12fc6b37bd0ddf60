"""What builds still get wrong."""

import os

from harness import TRIGGER, Cluster, Scene, known_issue, promise

from .tools import GATE, build, context, follow, request, stored, waiting_step


def test_a_step_outlives_its_own_sigterm(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    done = build(cluster, context(f"FROM busybox\nRUN sleep 30 & kill $! {'$$' * TRIGGER}; true"))
    assert done.code == 0 or "exited with 143" in done.out
    promise(done.code == 0)


@known_issue(
    harm="other",
    text="Under gVisor, a `RUN` that sends SIGTERM to its own shell, as `kill 0` does, fails with"
    " 143.",
)
def test_a_step_outlives_its_own_sigterm_under_gvisor(scene: Scene) -> None:
    test_a_step_outlives_its_own_sigterm(scene.up("--runtime=runsc"))


@known_issue(
    harm="other",
    text="If a build gives a platform, and a source of `COPY` has a variable that only its image"
    " can supply, the whole context is read. A file that changes meanwhile then fails the build.",
)
def test_a_source_with_a_platforms_variable_needs_no_other_file(scene: Scene) -> None:
    (cluster, proxy), writes = scene.up_behind_proxy(), []
    build(cluster, context("FROM scratch\nENV A=a"), name="image").ok()
    start = f"FROM {'--platform=$BUILDPLATFORM' * TRIGGER} image"
    directory = context(f"{start}\nCOPY $A /", "touch a")
    (directory / "log").write_bytes(log := os.urandom(20_000))
    proxy.rule = lambda write: writes.append(write.body)
    build(cluster, directory).ok()
    promise(not any(log[:16] in it for it in writes))


def test_a_cancel_reaches_a_build_that_began_with_an_earlier_token(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    call, token = request("k", f"FROM busybox\n{GATE}"), cluster.token("--scope=client")
    first = token if TRIGGER else cluster.admin_token
    cluster.request("POST", f"{cluster.url}/v1/build", first, json=call)
    with cluster.client() as client:
        waiting_step(client)
    # A build ends a minute after it was last asked for, however long the set-up has taken.
    cluster.request("POST", f"{cluster.url}/v1/build", first, json=call).raise_for_status()
    assert follow(cluster, call | {"cancel": True})["kind"] == "interrupted"
    promise(not stored(cluster)["sessions"])
