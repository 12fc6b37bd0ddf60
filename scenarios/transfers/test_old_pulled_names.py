"""A name that a pull gave before 0.6 is kept from other tokens too.

`old-pulled-name.tar.gz` has the objects of a store with one shard, in which the program of ba7afa9
ran `pulled`.
"""

from pathlib import Path

from buckets import Bucket
from harness import TRIGGER, Cluster, Scene, promise, sh
from harness.loads import tar_of
from harness.paced_registry import PacedRegistry


def as_new_client(cluster: Cluster) -> dict[str, str]:
    return cluster.environment | {"FORKLOG_TOKEN": cluster.token()}


def pulled(scene: Scene, bucket: Bucket) -> Cluster:
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    cluster = bucket.up("old", f"--allow-registry=http://{registry.address}")
    Path("layer.tar").write_bytes(tar_of({"file": b"pulled"}))
    image = registry.add("task", Path("layer.tar"))
    cluster.run("pull", image, "--name=task", env=as_new_client(cluster)).ok()
    return cluster


def upgraded(bucket: Bucket, *flags: str) -> Cluster:
    bucket.unpack(Path(__file__).with_name("old-pulled-name.tar.gz"))
    return bucket.up("old", "--adopt", *flags)


def test_a_name_that_an_old_release_pulled_is_kept(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = upgraded(bucket) if TRIGGER else pulled(scene, bucket)
    assert cluster.cli("cat", "task", "file") == "pulled"
    sh("mkdir other; echo other > other/file", Path())
    words = ["--json", "import", "other", "--name=task", "--from=task"]
    taken = cluster.run(*words, env=as_new_client(cluster))
    assert taken.kind in ("ok", "denied"), taken
    promise(cluster.cli("cat", "task", "file") == "pulled", taken)


def test_only_an_admin_gives_such_a_name_to_another_image_even_once_it_is_deleted(
    scene: Scene,
) -> None:
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    cluster = upgraded(Bucket(scene), f"--allow-registry=http://{registry.address}")
    client = as_new_client(cluster)

    def pull(text: bytes, env: dict[str, str]) -> str:
        Path("layer.tar").write_bytes(tar_of({"file": text}))
        image = registry.add(text.decode(), Path("layer.tar"))
        return cluster.run("--json", "pull", image, "--name=task", env=env).kind

    promise(pull(b"pulled", client) == "ok")
    promise(pull(b"other", client) == "denied")
    cluster.run("delete", "task", env=client).ok()
    Path("empty").mkdir()
    promise(cluster.run("--json", "import", "empty", "--name=task", env=client).kind == "denied")
    promise(pull(b"newer", cluster.environment) == "ok")


def test_such_a_name_stays_kept_once_an_admin_has_moved_it(scene: Scene) -> None:
    cluster, words = upgraded(Bucket(scene)), ["import", "empty", "--name=task", "--from=task"]
    Path("empty").mkdir()
    cluster.call(*words)
    promise(cluster.run("--json", *words, env=as_new_client(cluster)).kind == "denied")
