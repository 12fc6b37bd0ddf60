"""A store that refuses every try for a second is in an outage, whoever's requests those are."""

import time

import pytest

from harness import TRIGGER, Reply, Request, Scene, promise


@pytest.mark.parametrize(
    ("failing", "size"), [("/packs/", "200k"), ("/slots/", "1")], ids=["host's", "server's"]
)
def test_errors_that_last_are_a_stall(scene: Scene, failing: str, size: str) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, refusals = cluster.container(), list[float]()
    save = f"dd if=/dev/urandom of=data bs={size} count=1 conv=fsync"
    cluster.exec(mount, save).ok()

    def fail_at_first(request: Request) -> Reply | None:
        if request.method != "PUT" or failing not in request.path:
            return None
        refusals.append(time.monotonic())
        return Reply(500) if refusals[-1] < refusals[0] + 6 * TRIGGER else None

    proxy.rule = fail_at_first
    done = cluster.exec(mount, save, "--json", "--time-limit=4")
    # The adapters give no score from 2 s on.
    promise(done.code == 0 and done.json.get("outage_seconds", 0) >= 2 * TRIGGER, done)
