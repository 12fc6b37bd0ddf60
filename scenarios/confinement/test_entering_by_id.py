"""`enter LEASE` reaches the named cluster's mount and no other. In doubt it is refused."""

import subprocess

from harness import TRIGGER, Cluster, Result, Scene, promise


def alone(scene: Scene) -> Cluster:
    """Its commands see no other test's mounts, which may have the same ids."""
    script = "umount -alci -t fuse.forklog,fuseblk.forklog; echo; exec sleep infinity"
    words = ["unshare", "--mount", "--propagation=private", "sh", "-c", script]
    keeper = scene.spawn(*words, is_service=True, stdout=subprocess.PIPE)
    assert keeper.stdout and keeper.stdout.readline()
    cluster = scene.cluster(inside=["nsenter", "--mount", f"--target={keeper.pid}"])
    cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1")
    return cluster


def enter(cluster: Cluster, lease: str, *flags: str) -> Result:
    words = ["--timeout=10", *flags, "enter", lease, "--", "cat", "file"]
    return cluster.run(*words, env=cluster.scene.environment)


def test_an_id_needs_a_server_only_at_an_address_that_its_host_does_not_use(scene: Scene) -> None:
    """Another cluster with the same keys could be behind that address."""
    cluster = alone(scene)
    mount, balanced = cluster.resume(), cluster.through(scene.link(cluster.url).url)
    promise(enter(cluster, mount.lease, *balanced).out == "first\n")
    cluster.call("cluster", "freeze", "server-0")
    promise(enter(cluster, mount.lease, *cluster.through(cluster.url)).out == "first\n")
    promise(enter(cluster, str(mount.path), *balanced).out == "first\n")
    done = enter(cluster, mount.lease, *balanced)
    promise(done.code and "by its path" in done.err, done)


def test_an_id_reaches_no_other_clusters_mount(scene: Scene) -> None:
    cluster, other = alone(scene), scene.up(name="other")
    lease = cluster.resume().lease
    assert enter(cluster, lease, f"--url={cluster.url}").out == "first\n"
    other.call("cluster", "freeze", "server-0")
    for flags in [[f"--url={other.url}"], other.through(other.url)]:
        done = enter(cluster, lease, *flags)
        promise(done.code and "by its path" in done.err, done)


def test_an_id_reaches_no_host_whose_nameplate_is_out_of_sight(scene: Scene) -> None:
    cluster, other = alone(scene), scene.up(name="other")
    mount, paused = cluster.resume(), other.resume()
    other.call("pause", paused.lease)
    assert mount.lease == paused.lease
    (mount.path.parents[1] / ".nameplate").unlink()
    assert enter(cluster, str(mount.path), *cluster.through(cluster.url)).out == "first\n"
    for named in (cluster, other):
        done = enter(cluster, mount.lease, *named.through(named.url))
        promise(done.code and "by its path" in done.err, done)


def test_an_id_with_no_cluster_reaches_no_other_clusters_mount(scene: Scene) -> None:
    cluster, meant = alone(scene), scene.up(name="meant")
    lease = meant.resume().lease
    meant.call("pause", lease)
    assert cluster.resume().lease == lease
    done = enter(cluster, lease, *([] if TRIGGER else meant.through(meant.url)))
    promise(done.code, done)
