"""Space that nothing needs comes back while its session is mounted."""

from harness import TRIGGER, Cluster, known_issue, promise, sh


@known_issue(
    harm="other",
    text="A mount keeps all the space of a file that was deleted just before its resume, despite"
    " `trim` and `gc`.",
)
def test_a_mount_keeps_no_file_that_was_deleted_before_it(cluster: Cluster) -> None:
    def stored_after_a_trim(at: dict) -> int:
        cluster.call("trim", mount.session, "--before", at["position"])
        return cluster.call("gc")["bytes_stored"]

    mount = cluster.resume()
    sh("head -c 100M /dev/urandom > large; sync large; rm large", mount.path)
    paused = cluster.call("pause", mount.lease)
    if not TRIGGER:
        stored_after_a_trim(paused)
    mount = cluster.resume(mount.session)
    for turn in range(5):
        (mount.path / "note").write_text(str(turn))
        stored = stored_after_a_trim(cluster.call("sync", mount.lease))
    promise(stored < 64 << 20, stored)
