"""A store that fails often is in an outage, although every request soon succeeds."""

import pytest

from harness import TRIGGER, Reply, Request, Scene, promise


@pytest.mark.parametrize(
    ("failing", "size", "times"),
    [("/packs/", "200k", 2), ("/slots/", "1", 5)],
    ids=["host's", "server's"],
)
def test_errors_that_retries_overcome_add_up_to_an_outage(
    scene: Scene, failing: str, size: str, times: int
) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, tries = cluster.container(), dict[str, int]()

    def fail_at_first(request: Request) -> Reply | None:
        if request.method != "PUT" or failing not in request.path:
            return None
        tries[request.path] = tries.get(request.path, 0) + 1
        return Reply(500) if tries[request.path] <= times * TRIGGER else None

    proxy.rule = fail_at_first
    saves = f"while dd if=/dev/urandom of=data bs={size} count=1 conv=fsync; do :; done"
    done = cluster.exec(mount, f"timeout 10 sh -c '{saves}' 2> /dev/null", "--json")
    # The adapters give no score from 2 s on.
    print(done.out, len(tries))
    promise(done.json.get("outage_seconds", 0) >= 2 * TRIGGER, done)
