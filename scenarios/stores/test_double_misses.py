"""A file that the store still has is not called damaged."""

import os

from harness import TRIGGER, Reply, Request, Scene, known_issue, promise
from stores.test_missing_objects import MISSING, as_if_lost


@known_issue(
    harm="wrong answer",
    text="A sound file is called `corrupt` if the store misses it in a read and in a listing at the"
    " same moment.",
)
def test_a_brief_miss_in_reads_and_listings_is_no_damage(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, written = cluster.resume(), list[Request]()
    proxy.rule = lambda request: written.append(request) if request.method == "PUT" else None
    (mount.path / "file").write_bytes(os.urandom(300_000))
    cluster.call("pause", mount.lease)
    pack = max(written, key=lambda it: len(it.body)).path

    def miss(request: Request) -> Reply | None:
        reply = as_if_lost(request, pack)
        return reply if TRIGGER or reply is MISSING else None

    proxy.rule = miss
    done = cluster.run("--json", "--timeout=3", "export", mount.session, "first")
    proxy.rule = lambda _: None
    cluster.call("export", mount.session, "second")
    promise(done.kind != "corrupt", done)
