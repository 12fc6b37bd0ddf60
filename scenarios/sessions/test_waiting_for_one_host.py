"""A call that waits for a full host, beside a host that is empty."""

from harness import TRIGGER, Scene, eventually, promise


def test_a_call_that_waits_for_one_host_holds_up_no_other(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2", hosts=2)
    parent, other = cluster.create(), cluster.create()
    spawn = ("fork", parent, "-n2", "--resume", "--host=host-0")
    cluster.call(*spawn)
    if TRIGGER:
        waiter = cluster.start(*spawn, "--wait")
        assert b"waiting" in waiter.stderr.readline()
        with cluster.client() as client:
            eventually(lambda: client.overview().waiting.calls == 1)
    flags = ["--timeout=5"] if TRIGGER else []
    resumed = cluster.run("--json", *flags, "resume", other, "--host=host-1")
    promise(resumed.kind == "ok", resumed.out)
