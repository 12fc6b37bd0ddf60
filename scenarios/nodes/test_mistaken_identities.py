"""A call reaches only the cluster, host or family that it was meant for, and only if accepted."""

import json
import shutil
from pathlib import Path

from harness import BINARY, TRIGGER, Cluster, Scene, eventually, promise, sh


def test_a_path_is_never_taken_for_another_clusters_lease(scene: Scene) -> None:
    own, other = scene.up(), scene.up(name="other")
    mount, twin = own.resume(), other.resume()
    assert mount.lease == twin.lease
    named = other if TRIGGER else own
    done = own.run(*named.through(named.url), "pause", mount.path, env=scene.environment)
    promise(other.call("show", twin.session)["holder"], done)


def test_only_the_named_clusters_mount_is_saved_or_entered(scene: Scene) -> None:
    own, other = scene.up(), scene.up(name="other")
    mount, twin = own.resume(), other.resume()
    other.call("pause", twin.lease)
    sh(f"mkdir bind; mount --bind {mount.path} bind", Path())

    def kinds(cluster: Cluster, *commands: list[object]) -> set[str]:
        # The host does not know this address, so only the servers can tell.
        flags = [*cluster.through(scene.link(cluster.url).url), "--json"]
        return {own.run(*flags, *words, env=scene.environment).kind for words in commands}

    commands = [["sync", mount.path], ["sync", "bind"], ["pause", mount.path]]
    assert kinds(own, *commands[:2]) == {"ok"}
    promise(kinds(other, *commands) == {"not_found"})
    # Other tests' clusters may have this id too, which makes it `invalid`.
    promise(kinds(other, ["enter", mount.lease, "--", "true"]) <= {"not_found", "invalid"})
    sh("umount bind", Path())
    own.call("cluster", "kill", "host-0")
    promise(kinds(other, commands[2]) == {"not_found"})
    promise(kinds(own, commands[2]) == {"fenced"})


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
    promise(TRIGGER or cluster.run("cat", first, "secret", **family).out == "a")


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


def test_a_refused_resume_changes_no_owner(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.image()))
    cluster.call("pause", mount.lease)
    if TRIGGER:
        assert cluster.run("resume", mount.session, "--owner=1000:1000").code == 2
    forked = cluster.run("fork", mount.session, "--resume")
    assert forked.code in (0, 2), forked
    promise(forked.code == 0, forked)


def test_a_late_copy_of_an_undo_ends_no_later_drain(scene: Scene, cluster: Cluster) -> None:
    link, sent = scene.link(cluster.url), bytearray()
    link.watch = sent.extend
    cluster.call(*cluster.through(link.url), "cluster", "drain", "host-0", "--undo")
    undo, _ = json.JSONDecoder().raw_decode(sent[sent.rindex(b'{"host"') :].decode("latin-1"))
    cluster.call("cluster", "drain", "host-0", "--wait")
    promise(cluster.post("cluster/drain", json=undo).json()["draining"])
