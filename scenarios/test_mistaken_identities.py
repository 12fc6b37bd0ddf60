"""A call reaches only the cluster, host or family that it was meant for, and only if accepted."""

import shutil
from pathlib import Path

from harness import BINARY, TRIGGER, Cluster, Scene, eventually, known_issue, promise


@known_issue(
    harm="loss",
    text="With `--url` naming one cluster, `sync PATH` or `pause PATH` of another cluster's mount"
    " succeeds on an unrelated lease with the same id, and saves nothing.",
)
def test_a_path_is_never_taken_for_another_clusters_lease(scene: Scene) -> None:
    own, other = scene.up(), scene.up(name="other")
    mount, twin = own.resume(), other.resume()
    assert mount.lease == twin.lease
    named = other if TRIGGER else own
    done = own.run(*named.through(named.url), "pause", mount.path, env=scene.environment)
    promise(other.call("show", twin.session)["holder"], done)


@known_issue(
    harm="security",
    text="After a restore, ids are given out again, so a family token from after the backup reaches"
    " another namespace's new sessions.",
)
def test_a_restore_gives_a_family_token_no_other_family(scene: Scene) -> None:
    cluster = scene.up()
    bucket = cluster.directory / "nodes/store/disk"
    Path("tree").mkdir()

    def holding(*flags: str) -> dict:
        return {"env": cluster.environment | {"FORKLOG_TOKEN": cluster.token(*flags)}}

    def session_of(team: str) -> str:
        Path("tree/secret").write_text(team)
        options = holding(f"--namespace={team}")
        base = cluster.run("--json", "import", "tree", **options).ok().json["base"]
        return cluster.run("--json", "create", base, **options).ok().json["session"]

    cluster.call("cluster", "down")
    shutil.copytree(bucket, "backup")
    cluster.call("cluster", "up")
    first = session_of("a")
    family = holding(f"--family={first}")
    assert cluster.run("cat", first, "secret", **family).out == "a"
    cluster.call("cluster", "down")
    if TRIGGER:
        shutil.rmtree(bucket)
        Path("backup").rename(bucket)
    cluster.call("cluster", "up")
    read = cluster.run("cat", session_of("b"), "secret", **family)
    promise(read.out != "b", read)


@known_issue(
    harm="wrong answer",
    text="`cluster drain` of a dead host drains whichever host now has its address.",
)
def test_a_drain_reaches_only_the_named_host(scene: Scene, cluster: Cluster) -> None:
    words = Path(f"/proc/{cluster.pid('host-0')}/cmdline").read_text().split("\0")[1:-1]
    words[words.index("--name") + 1] = "heir"
    if not TRIGGER:
        words[words.index("--listen") + 1] = "127.0.0.1:0"
    cluster.call("cluster", "kill", "host-0")
    heir = scene.spawn(BINARY, *words, is_service=True)
    session = cluster.create()
    eventually(lambda: cluster.run("resume", session, "--host=heir", "--key=k").code == 0)
    done = cluster.run("--timeout=15", "cluster", "drain", "host-0", "--pause")
    holder = cluster.call("show", session)["holder"]
    heir.terminate()
    heir.wait()
    promise(holder, done)


@known_issue(
    harm="other",
    text="A `resume --owner` that is refused still records its owner, so each later"
    " `fork --resume` of an image's session is refused.",
)
def test_a_refused_resume_changes_no_owner(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.image()))
    cluster.call("pause", mount.lease)
    if TRIGGER:
        assert cluster.run("resume", mount.session, "--owner=1000:1000").code == 2
    forked = cluster.run("fork", mount.session, "--resume")
    assert forked.code in (0, 2), forked
    promise(forked.code == 0, forked)
