"""In an image, a file's owner is its number, however and wherever the file was made.

`old-owner.tar.gz` has the objects of a store with one shard, in which release 0.6, on a host with
`--owner=1000:1000`, ran `touch own; chown 1000:1000 own; chmod 4755 own` in an image.
"""

import os
from pathlib import Path

from buckets import Bucket
from harness import Cluster, Scene, promise
from merges.test_merge_limits import work
from merges.test_merged_units import forks, merge, paths
from merges.units import files_of

USERS_HOST = "--host-arg=--owner=1000:1000"


def test_a_file_that_root_has_only_rewritten_is_unchanged(cluster: Cluster) -> None:
    parent = cluster.create(cluster.image("rm -r bin; seq 9 | tee a > b"))
    source, target = forks(cluster, parent, "sed -i s/x/y/ a b", "echo 10 >> a; rm b")
    promise(cluster.run("diff", parent, source).ok().out == "")
    before = files_of(cluster, target)
    promise(merge(cluster, source, target)["applied"] and files_of(cluster, target) == before)


def test_a_rewrite_by_root_merges_with_a_new_mode(cluster: Cluster) -> None:
    parent = cluster.create(cluster.image("rm -r bin; seq 9 > a"))
    source, target = forks(cluster, parent, "sed -i 1d a", "chmod 600 a")
    promise(merge(cluster, source, target, "--lines")["applied"])
    promise(work(cluster, target, "stat -c %a:%u a; head -1 a").split() == ["600:0", "2"])


def test_a_hosts_owner_takes_no_file_of_an_image(scene: Scene) -> None:
    cluster = scene.up(USERS_HOST)
    session = cluster.create(cluster.image("rm -r bin"))
    work(cluster, session, "touch own; chown 1000:1000 own")
    cluster.call("export", session, "copy")
    promise((os.stat("copy/own").st_uid, os.stat("copy/etc").st_uid) == (1000, 0))
    promise(cluster.resume().path.stat().st_uid == 1000)


def upgraded(scene: Scene) -> tuple[Cluster, str]:
    bucket = Bucket(scene)
    bucket.unpack(Path(__file__).with_name("old-owner.tar.gz"))
    cluster = bucket.up("old", "--adopt", USERS_HOST)
    (found,) = cluster.call("list")["sessions"]
    return cluster, found["session"]


def test_an_upgrade_gives_root_no_file_of_the_hosts_owner(scene: Scene) -> None:
    owners = work(*upgraded(scene), "stat -c %u:%g own etc").split()
    promise(owners == ["1000:1000", "0:0"], owners)


def test_roots_new_file_stays_roots_on_a_users_host(scene: Scene) -> None:
    cluster = scene.up()
    session = cluster.create(cluster.image("rm -r bin"))
    work(cluster, session, "touch new")
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", USERS_HOST)
    assert cluster.resume().path.stat().st_uid == 1000
    promise(work(cluster, session, "stat -c %u:%g new").split() == ["0:0"])


def test_an_old_file_that_is_given_its_own_owner_is_unchanged(scene: Scene) -> None:
    cluster, parent = upgraded(scene)
    source, _ = forks(cluster, parent, "chown 1000:1000 own; chmod 4755 own", ":")
    promise(cluster.run("diff", parent, source).ok().out == "")


def test_a_merge_keeps_a_chown_to_root_of_an_old_file(scene: Scene) -> None:
    cluster, parent = upgraded(scene)
    source, target = forks(cluster, parent, "chown 0:0 own; chmod 4755 own", "touch other")
    assert merge(cluster, source, target)["applied"]
    promise(work(cluster, target, "stat -c %u own").split() == ["0"])


def test_an_old_file_that_root_took_over_is_not_silently_given_back(scene: Scene) -> None:
    cluster, parent = upgraded(scene)
    theirs = "touch new; chmod 4755 new; mv new own"
    source, target = forks(cluster, parent, theirs, "echo 1 > own; chmod 4755 own")
    promise("own" in cluster.run("diff", parent, source).ok().out)
    promise(paths(merge(cluster, source, target), "conflicts") == ["own"])
