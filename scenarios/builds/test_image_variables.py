"""A source of `COPY` has a variable that only its image can supply."""

from pathlib import Path

import pytest

from harness import Cluster, Scene, sh
from images import write_image
from registry import log_in, serving

from .test_contexts import SENT, UNSENT, built_by_both, files_of, make
from .tools import build, context, follow, request


def test_a_source_with_an_images_variable_needs_no_other_file(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    registry, writes = scene.cleanup.enter_context(serving(scene.directory)), []
    cluster, proxy = scene.up_behind_proxy(f"--allow-registry=http://{registry.address}")
    cluster.environment["DOCKER_CONFIG"] = str(log_in(scene.directory / "login", registry.address))
    monkeypatch.setenv("DOCKER_CONFIG", cluster.environment["DOCKER_CONFIG"])
    sh("mkdir empty; tar cf layer.tar empty", Path())
    layout = write_image(Path("layout"), [Path("layer.tar")], {"Env": ["A=a"]})
    for name in ("one", "two"):
        registry.push(layout, name)
    proxy.rule = lambda write: writes.append(write.body)

    def sample(image: str, steps: str) -> Path:
        directory = context(f"FROM {registry.address}/{image} AS first\n{steps}")
        make(directory, "a", "log")
        return directory

    # Each client is the first to need one of the images.
    for steps in ("COPY $A /", "ARG A\nENV B=$A\nFROM first\nCOPY $B* /", "COPY ${UNSET:-a} /"):
        assert built_by_both(cluster, sample("one", steps)) == ["a"], steps
    with cluster.client() as client:
        assert files_of(cluster, client.build(sample("two", "COPY $A /"), name="b").base) == ["a"]
    assert [any(data[:16] in it for it in writes) for data in (SENT, UNSENT)] == [True, False]
    assert "line 1" in build(cluster, sample("absent", "COPY $A /")).json["error"]["message"]


def test_a_context_that_was_chosen_for_other_variables_builds_nothing(cluster: Cluster) -> None:
    build(cluster, context("FROM scratch\nENV A=a"), name="image").ok()
    env = cluster.post("show-base", json={"base": "image"}).json()["image"]["env"]
    more = {"context": cluster.base("touch a"), "image_env": {"image": env}}
    assert "base" in follow(cluster, request("first", "FROM image\nCOPY $A* /", **more))
    build(cluster, context("FROM scratch\nENV A=b"), name="image").ok()
    late = follow(cluster, request("late", "FROM image\nCOPY $A* /", **more))
    assert late["kind"] == "interrupted"
