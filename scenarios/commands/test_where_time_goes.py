"""Each cause of slowness in docs/troubleshooting.md shows where that page says."""

import forklog
from harness import Scene, eventually, promise

SPIN = "while :; do :; done"
FSYNC = "dd if=/dev/urandom of=log bs=1 count=1 conv=fsync"


def test_outcomes_show_and_top_name_the_cause(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    token = cluster.token("--namespace", "red")
    red = scene.cleanup.enter_context(cluster.client(cluster.url, token=token))
    image = red.import_image(cluster.layout("head -c 24M /dev/urandom > cold"))
    busy, syncing = (red.resume(red.create(image, cpus=it), host="any") for it in (0.05, 1))
    stranger = cluster.resume()
    idle = [syncing.exec("sleep", "0.2") for _ in range(2)][-1]
    assert (idle.read_seconds, idle.save_seconds) == (0, 0)

    with cluster.faults("--latency-ms=300"):
        read = syncing.exec("sh", "-c", "sleep 0.5; cat /cold > /dev/null")
        saved = syncing.exec("sh", "-c", f"for it in 1 2 3 4; do {FSYNC}; done")
        promise(read.read_seconds > 0 == read.save_seconds, vars(read))
        promise(saved.save_seconds > 0.3, vars(saved))
        with busy.start("sh", "-c", SPIN), syncing.start("sh", "-c", f"while {FSYNC}; do :; done"):
            eventually(
                lambda: (
                    (it := red.top("store").leases[0]).lease == syncing.lease and it.saving > 0.5
                )
            )
            eventually(
                lambda: (it := red.top().leases[0]).lease == busy.lease and it.cpus and it.throttled
            )
            commands = []
            eventually(
                lambda: commands.extend(red.show_lease(syncing.lease).commands or ()) or commands
            )
    assert [it.outcome and it.outcome.exit for it in commands] == [0, 0, 0, 0, None]
    assert commands[3].outcome.save_seconds == saved.save_seconds <= commands[3].seconds
    eventually(lambda: FSYNC in cluster.cli("show", syncing.lease))

    def throttled_seconds() -> float | None:
        try:
            return busy.exec("sh", "-c", SPIN, time_limit=1).throttled_seconds
        except forklog.TimedOut as stopped:
            return stopped.throttled_seconds

    eventually(lambda: throttled_seconds() > 0.3)
    everyones = {it["lease"]: it["namespace"] for it in cluster.call("top")["leases"]}
    assert everyones == {busy.lease: "red", syncing.lease: "red", stranger.lease: None}
    promise({it.lease for it in red.top().leases} == {busy.lease, syncing.lease})
