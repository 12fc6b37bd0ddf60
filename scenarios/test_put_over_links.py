"""What `put` replaces has no say in the mode of what it puts there."""

from pathlib import Path

from harness import TRIGGER, Cluster, known_issue, promise, sh


@known_issue(
    harm="other", text="`put` of a private directory over a symlink gives it the mode 755."
)
def test_a_directory_keeps_its_mode_over_a_link(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base("mkdir dir" + "; ln -s dir keys" * TRIGGER)))
    sh("mkdir -m 700 private; touch private/key", Path())
    cluster.call("put", mount.lease, "private", "keys")
    mode = (mount.path / "keys").lstat().st_mode
    promise(mode == 0o40700, oct(mode))
