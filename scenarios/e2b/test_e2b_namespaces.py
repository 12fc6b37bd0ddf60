"""What one key can do to the sandboxes and snapshots of another, and to those that 0.8 stored."""

import time

import pytest

from e2b import AuthenticationException, Sandbox, SandboxException, Template
from harness import Cluster, Scene, eventually
from harness.fronts import ROOT, Front, output

# A front of 0.8 with this secret wrote these for a paused sandbox with the variable KEY=hunter2.
OLD_SECRET = "0" * 32
OLD_LABELS = {
    "e2b": "sandbox",
    "e2b.end": '{"at":1799604567813}',
    "e2b.info": '{"template":"base","started":1799604567813}',
    "e2b.pause": '{"epoch":1,"full":true}',
    "e2b.seed": "b71adcc33e22c820d975b2e3bbf5b6fe",
}
OLD_SETTINGS = (
    "nL2mzrkQEmYQzKe8DXC_pj7Y9k1k_2Cm_lDaAcyODmyjpfCweOF-ZjzG13J0Ec8d94lbswcxSnWX3psP3hT90qnF4Roh"
    "HemYb4RjAPxKKmjc2Mfr0qj82hB5hrGRpJobAVkS6JAyDsYhXLnhkg"
)


def call_as(front: Front, *words: object) -> dict:
    environment = front.cluster.environment | {"FORKLOG_TOKEN": front.key}
    return front.cluster.run("--json", *words, env=environment).ok().json


def team(cluster: Cluster, url: str, name: str) -> Front:
    front = Front(cluster, url, cluster.token(f"--namespace={name}"))
    call_as(front, "import", "--oci", cluster.layout(ROOT, WorkingDir=""), "--name=base")
    return front


def plant(front: Front, labels: dict[str, str], settings: str) -> str:
    """Makes a session that looks like a paused sandbox."""
    flags = [f"--label={name}={it}" for name, it in labels.items()]
    made = call_as(front, "create", "base", "--sealed", f"--env=FORKLOG_E2B={settings}", *flags)
    call_as(front, "pause", call_as(front, "resume", made["session"], "--host=any")["lease"])
    return made["session"]


def only_sandbox(front: Front) -> Sandbox:
    (listed,) = Sandbox.list(**front.options).next_items()
    return Sandbox.connect(listed.sandbox_id, **front.options)


def test_a_snapshots_name_belongs_to_one_namespace(front: Front) -> None:
    red = team(front.cluster, front.url, "red")
    teams, own = red.create(envs={"WHO": "red"}), front.create(envs={"WHO": "own"})
    for box in (teams, own, teams):
        box.create_snapshot(name="step")
    assert [output(it.create("step"), "echo $WHO") for it in (red, front)] == ["red\n", "own\n"]
    with pytest.raises(SandboxException, match="use a key of that"):
        front.connect(teams).create_snapshot(name="step")
    assert Sandbox.delete_snapshot("step", **front.options)
    assert not Template.exists("step", **front.options)
    assert output(red.create("step"), "echo $WHO") == "red\n"


def test_a_copy_of_a_sandboxs_variables_opens_in_no_other_namespace(front: Front) -> None:
    red, blue = (team(front.cluster, front.url, it) for it in ("red", "blue"))
    shown = red.session(red.create(envs={"KEY": "hunter2"}))
    plant(blue, OLD_LABELS, shown["startup"]["env"]["FORKLOG_E2B"])
    with pytest.raises(SandboxException, match="was not made by a front"):
        output(only_sandbox(blue), "echo $KEY")


def test_what_an_earlier_front_stored_opens_but_no_later_copy_of_it(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    (cluster.directory / "secrets/e2b-secret").write_text(OLD_SECRET)
    red, blue = (team(cluster, "", it) for it in ("red", "blue"))
    plant(red, OLD_LABELS, OLD_SETTINGS)
    red.url = blue.url = Front(cluster, "", cluster.token()).another().url

    def marks() -> list[int]:
        bases = cluster.call("list", "--bases")["bases"]
        return [it["created"] for it in bases if it["name"] == "e2b/bound-since"]

    eventually(lambda: marks() and time.time() >= marks()[0] + 1)
    box = only_sandbox(red)
    copies = [*box.fork(timeout=3600), red.create(box.create_snapshot().snapshot_id)]
    assert [output(it, "echo $KEY") for it in (box, *copies)] == ["hunter2\n"] * 3

    plant(blue, OLD_LABELS, OLD_SETTINGS)
    with pytest.raises(SandboxException, match="forklog delete e2b/bound-since"):
        output(only_sandbox(blue), "echo $KEY")

    # An earlier front that was left running makes the same, and only an operator can vouch for it.
    environment = cluster.environment | {"FORKLOG_TOKEN": blue.key}
    assert cluster.run("delete", "e2b/bound-since", env=environment).code != 0
    cluster.call("delete", "e2b/bound-since")
    assert output(only_sandbox(blue), "echo $KEY") == "hunter2\n"


@pytest.mark.usefixtures("ahead_of_others")
def test_a_key_that_may_only_read_does_not_use_up_the_word_of_a_stall(front: Front) -> None:
    reader = Front(front.cluster, front.url, front.cluster.token("--scope=read-only"))
    running, paused = front.create(), front.create()
    for box in (running, paused):
        output(box, "true")
    with front.cluster.frozen("host-0"):
        time.sleep(3)
    paused.pause()
    for box in (running, paused):
        for call in (Sandbox.fork, Sandbox.create_snapshot):
            with pytest.raises(AuthenticationException):
                call(box.sandbox_id, **reader.options)
        with pytest.raises(SandboxException, match="Do not score it"):
            output(box.connect(), "true")
