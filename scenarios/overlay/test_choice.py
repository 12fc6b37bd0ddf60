"""Which sessions are on an overlay, and which are refused one."""

import pytest

from harness import Cluster, Mount, Scene
from images import busybox_layer, write_image

from .leases import ON_OVERLAY, resume, root_type


def file_system(cluster: Cluster, session: str) -> str | None:
    return cluster.call("show", session)["limits"].get("file_system")


def refusal(cluster: Cluster, *words: object) -> str:
    result = cluster.run("--json", *words)
    assert result.kind == "invalid"
    return result.out + result.err


def image_of_32_bits(cluster: Cluster) -> str:
    top = cluster.scene.directory / "narrow"
    top.mkdir()
    layout = write_image(top / "layout", [busybox_layer(top)], {}, architecture="386")
    return cluster.call("import", "--oci", layout, "--platform=linux/386")["base"]


def test_forks_inherit_the_file_system_unless_they_choose_or_are_open(cluster: Cluster) -> None:
    parent = cluster.create(cluster.image(), *ON_OVERLAY)
    alike, fused, opened = (
        cluster.cli("fork", parent, *flags)
        for flags in [[], ["--file-system=fuse"], ["--no-sealed"]]
    )
    shown = [file_system(cluster, it) for it in (parent, alike, fused, opened)]
    assert shown == ["overlay", "overlay", "fuse", None]
    resume(cluster, alike)
    lease = cluster.call("resume", fused, "--host=host-0")["lease"]
    assert root_type(cluster, Mount(fused, lease, cluster.directory)).startswith("fuse")
    assert (cluster.resume(opened).path / "bin/sh").is_symlink()
    with cluster.client() as client:
        (child,) = client.fork(fused, file_system="overlay").children
        assert client.show(child).limits.file_system == "overlay"


def test_a_session_that_an_overlay_cannot_serve_is_refused_with_the_cause(cluster: Cluster) -> None:
    image = cluster.image()
    assert "--sealed" in refusal(cluster, "create", image, "--file-system=overlay")
    assert "--sealed" in refusal(cluster, "fork", cluster.create(image), "--file-system=overlay")
    assert "not an image" in refusal(cluster, "create", cluster.base(), *ON_OVERLAY)
    assert "32 bits" in refusal(cluster, "create", image_of_32_bits(cluster), *ON_OVERLAY)
    parent = cluster.create(image, *ON_OVERLAY)
    assert "gVisor" in refusal(cluster, "fork", parent, "--runtime=runsc")


def test_the_clusters_default_passes_over_what_would_be_refused(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--server-arg=--default-file-system=overlay")
    image = cluster.image()
    resume(cluster, cluster.create(image, "--sealed"))
    others = [
        (image, []),
        (cluster.base(), ["--sealed"]),
        (image_of_32_bits(cluster), ["--sealed"]),
    ]
    for base, flags in others:
        assert file_system(cluster, cluster.create(base, *flags)) is None


@pytest.mark.parametrize("flags", [[], ["--runtime=runsc"]])
def test_no_host_without_runc_or_crun_is_given_one(scene: Scene, flags: list[str]) -> None:
    cluster = scene.up(*flags)
    created = cluster.run("--json", "create", cluster.image(), *ON_OVERLAY)
    if flags:
        assert created.kind == "invalid" and "gVisor" in created.out + created.err
    else:
        assert "runtime" in refusal(cluster, "resume", created.json["session"], "--host=host-0")
