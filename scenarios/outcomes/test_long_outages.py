"""An outage only delays a command."""

import threading

from harness import TRIGGER, Request, Result, Scene, eventually, promise, within


def test_a_long_outage_takes_no_exit_code_away(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, is_held, is_over = cluster.resume(), threading.Event(), threading.Event()

    def hold_packs(request: Request) -> None:
        if request.method == "PUT" and "/packs/" in request.path:
            is_held.set()
            is_over.wait()

    proxy.rule = hold_packs
    flags = ["--json", f"--timeout={5 if TRIGGER else 120}", "--time-limit=300"]
    script = "head -c 1M /dev/urandom > result; sync result; exit 7"
    try:
        caller = cluster.start("enter", mount.path, *flags, "--", "sh", "-c", script)
        eventually(is_held.is_set)
        within(15, lambda: caller.poll() is not None)
    finally:
        is_over.set()
    done = Result.of(caller)
    assert done.kind in ("ok", "interrupted"), done
    cluster.call("sync", mount.lease)
    promise(done.code == 7, done)
