"""The server and both clients choose the same files of a context, which are BuildKit's."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

import forklog
from harness import Cluster, Scene
from harness.loads import tar_of

from .tools import build, context, follow, request

SENT, UNSENT = os.urandom(20_000), os.urandom(20_000)
# The lines of a `.dockerignore`, the files that are kept, and those that are not.
IGNORED = [
    ("../data /../top", "data/a", "top"),
    ("**test*", "src/latest.py", "src/test.py tests/a"),
    ("src/**.json", "src/pkg/a.json", "src/pkg/.json"),
    ("**.log a/**", "log b/a", "b/c/d.log a/b/c"),
    ("**/*.key !config", "config/app.toml", "config/prod.key"),
    ("* !config", "config/a/b", "other"),
    ("docs !docs/**/*.md **/draft*", "docs/a/b.md", "docs/a/b.txt docs/drafts/c.md"),
    ("[^a]é? [x-z]", "aé1 w", "bé1 y"),
    ("*-" * 9 + "*.log", "a-" * 60 + "a.txt", "a-" * 60 + "a.log"),
]


def files_of(cluster: Cluster, base: str) -> list[str]:
    cluster.call("export", base, top := cluster.scene.directory / os.urandom(8).hex())
    return sorted(str(it.relative_to(top)) for it in top.rglob("*") if it.is_file())


@pytest.fixture
def watched(scene: Scene) -> Iterator[Cluster]:
    """It fails the test if a client sends a file that `make` was told is not to be sent."""
    (cluster, proxy), writes = scene.up_behind_proxy(), []
    proxy.rule = lambda write: writes.append(write.body)
    yield cluster
    assert [any(data[:16] in it for it in writes) for data in (SENT, UNSENT)] == [True, False]


def make(directory: Path, sent: str, unsent: str) -> None:
    for name in f"{sent} {unsent}".split():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(UNSENT if name in unsent.split() else SENT)


def built_by_both(cluster: Cluster, directory: Path) -> list[str]:
    base = build(cluster, directory).ok().json["base"]
    with cluster.client() as client:
        assert client.build(directory, name="built").base == base
    return files_of(cluster, base)


def test_an_ignore_file_means_what_it_does_to_buildkit(watched: Cluster) -> None:
    cluster, dockerfile = watched, "FROM scratch\nCOPY . /"
    for lines, kept, dropped in IGNORED:
        directory, text = context(dockerfile), lines.replace(" ", "\n")
        (directory / ".dockerignore").write_text(f"{text}\nDockerfile\n.dockerignore")
        make(directory, kept, dropped)
        assert built_by_both(cluster, directory) == sorted(kept.split()), lines
        whole = tar_of(dict.fromkeys(f"{kept} {dropped}".split(), b""))
        sent = cluster.post(f"import?key={directory.name}&verbatim=true", content=whole).json()
        call = request("k", dockerfile, context=sent["base"], dockerignore=text)
        assert files_of(cluster, follow(cluster, call)["base"]) == sorted(kept.split()), lines


def test_only_what_the_steps_name_is_read(watched: Cluster) -> None:
    cluster = watched
    directory = context("FROM scratch\nCOPY ./src/main.py *.txt /\nADD */conf /conf")
    make(directory, "src/main.py a.txt etc/conf/b", "logs/run.log src/other")
    assert built_by_both(cluster, directory) == ["a.txt", "conf/b", "main.py"]
    files = """mkdir src far; touch far/file; ln -s ../far src/link
        ln -s /src/link/../far/file file; ln -s loop loop"""
    for steps in (
        "COPY src /src\nCOPY src/link/file /",
        "COPY src/link /",
        "COPY file /",
        "ARG A=far\nCOPY $A /",
        "ARG A=f\nENV B=${A}a A=x\nFROM first\nCOPY ${B:-x}r /",
    ):
        directory = context(f"FROM scratch AS first\n{steps}", files)
        make(directory, "", "logs/run.log")
        assert built_by_both(cluster, directory) == ["file"], steps


def test_only_a_comment_may_have_another_encoding(scene: Scene) -> None:
    cluster, directory, comment = scene.up(), context(""), "# Jürgen\r\n".encode("cp1252")
    (directory / "Dockerfile").write_bytes(comment + b"FROM scratch\nCOPY . /")
    (directory / ".dockerignore").write_bytes(comment + b".dockerignore")
    assert built_by_both(cluster, directory) == ["Dockerfile"]
    (directory / "Dockerfile").write_bytes(b"FROM scratch\nCOPY <<E /text\n" + comment + b"E")
    assert "line 2: it has a byte" in build(cluster, directory).json["error"]["message"]
    with cluster.client() as client, pytest.raises(forklog.Invalid, match=r"line 2: .* UTF-8"):
        client.build(directory, name="built")


def test_only_an_image_that_is_pulled_needs_its_login(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, settings = scene.up(), Path(scene.environment["DOCKER_CONFIG"])
    monkeypatch.setenv("DOCKER_CONFIG", str(settings))
    settings.mkdir()
    (settings / "config.json").write_text('{"credsStore": "not-installed"}')
    build(cluster, context("FROM scratch"), name="empty").ok()
    assert built_by_both(cluster, context("FROM empty")) == []
    assert "logins" in build(cluster, context("FROM absent")).json["error"]["message"]


def test_lines_that_end_in_cr_alone_are_refused(scene: Scene) -> None:
    cluster = scene.up()
    for name, text in {"Dockerfile": "FROM scratch\rCOPY . /", ".dockerignore": "a\rb\r"}.items():
        directory = context("FROM scratch\nCOPY . /")
        (directory / name).write_text(text)
        assert f"{name} end in CR" in build(cluster, directory).out
