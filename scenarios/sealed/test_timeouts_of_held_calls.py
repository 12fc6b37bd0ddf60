"""A call that the gate holds gives up when its caller has asked it to."""

from harness import TRIGGER, Reply, Scene, known_issue, promise, within

from .slow_saves import WRITE


@known_issue(
    harm="other",
    text="A sealed lease's `exec` whose host cannot save gives up only at a multiple of 12 s,"
    " whatever its `--timeout`.",
)
def test_a_sealed_command_gives_up_at_its_timeout(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount = cluster.container("", "--sealed" if TRIGGER else "--no-sealed")
    proxy.rule = lambda it: Reply(503) if it.method == "PUT" and "/packs/" in it.path else None
    script = f"{WRITE} conv=fsync" if TRIGGER else WRITE
    caller = cluster.start("--timeout=2", "exec", mount.lease, "--sync", "--", "sh", "-c", script)
    has_ended = within(9, lambda: caller.poll() is not None)
    proxy.rule = lambda _: None
    promise(has_ended)
