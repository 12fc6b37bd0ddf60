"""A sandbox's life, through E2B's own SDK."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import pytest

from e2b import (
    AuthenticationException,
    Sandbox,
    SandboxException,
    SandboxNotFoundException,
    SandboxQuery,
    SandboxState,
)
from harness import eventually
from harness.fronts import ROOT, Front, output, session_of


def listed(front: Front, **query: object) -> list[str]:
    pages, found = Sandbox.list(SandboxQuery(**query), limit=2, **front.options), []
    while pages.has_next:
        found += [it.sandbox_id for it in pages.next_items()]
    return found


def sessions(front: Front) -> set[str]:
    return {it["session"] for it in front.cluster.call("list")["sessions"]}


def test_a_sandbox_is_a_sealed_session_that_hides_its_variables(front: Front) -> None:
    box = front.create(metadata={"run": "a b&c"}, envs={"KEY": "hunter2"}, memory_mb=256)
    assert output(box, "echo $KEY $USER $PWD $FORKLOG_E2B") == "hunter2 user /home/user\n"
    session, info = front.session(box), box.get_info()
    assert session["limits"]["sealed"]
    assert "hunter2" not in json.dumps(session)
    assert (info.metadata, info.memory_mb) == ({"run": "a b&c"}, 256)

    others = [front.create(metadata={"run": "other"}) for _ in range(2)]
    others[0].pause()
    ids = [it.sandbox_id for it in [box, *others]]
    assert listed(front) == ids[::-1]
    assert listed(front, metadata={"run": "a b&c"}) == ids[:1]
    assert listed(front, state=[SandboxState.PAUSED]) == ids[1:2]

    assert [box.kill(), box.kill(), box.is_running()] == [True, False, False]
    assert session_of(box) not in sessions(front)


def test_metadata_may_be_more_than_labels_can_hold(front: Front) -> None:
    metadata = {f"key-{it}": "v" * 30 * it for it in range(20)} | {"e2b": "x", "a=b": "c\n"}
    box = front.create(metadata=metadata)
    (child,) = box.fork(timeout=3600)
    front.create(metadata=metadata | {"key-19": "other"})
    assert child.get_info().metadata == metadata
    for query in (metadata, {"key-19": metadata["key-19"], "key-1": metadata["key-1"]}):
        assert listed(front, metadata=query) == [child.sandbox_id, box.sandbox_id]
    assert front.create(box.create_snapshot().snapshot_id).get_info().metadata == {}


def test_a_paused_sandbox_outlives_its_deadline(front: Front) -> None:
    box = front.create()

    def keep_alive() -> None:
        with suppress(SandboxNotFoundException):
            while True:
                box.set_timeout(3600)

    # A change of the deadline that overlaps a pause must not erase the record of that.
    for _ in range(8):
        with ThreadPoolExecutor() as pool:
            keepers = [pool.submit(keep_alive) for _ in range(3)]
            assert box.pause()
        assert [it.result() for it in keepers] == [None] * 3
        shown = httpx.get(
            f"{front.url}/sandboxes/{box.sandbox_id}", headers={"X-API-Key": front.key}
        )
        assert shown.json()["pauseMode"] == "full"
        box.connect()

    front.cluster.call("pause", front.session(box)["holder"]["lease"])
    front.cluster.call("label", session_of(box), 'e2b.end={"at":1,"seconds":1}')
    assert box.connect(on_resume="reboot").is_running()


def test_callers_that_race_to_pause_and_connect_never_hear_of_a_loss(front: Front) -> None:
    box = front.create()

    def race(_: int) -> set[str]:
        refusals = set()
        for call in [box.connect, lambda: box.pause(mode="filesystem"), box.get_info] * 25:
            try:
                call()
            except SandboxException as error:
                refusals.add(str(error))
        return refusals

    with ThreadPoolExecutor() as pool:
        assert set().union(*pool.map(race, range(4))) == set()


def test_a_deadline_ends_only_its_own_sandbox(front: Front) -> None:
    killed, spared = front.create(), front.create()
    paused = front.create(lifecycle={"on_timeout": "pause", "auto_resume": True})
    paused.files.write("note", "kept")
    # It has the sandbox's labels, with the deadline that is about to pass.
    killed.set_timeout(2)
    (copy,) = front.cluster.call("fork", session_of(spared))["children"]
    front.cluster.call("label", copy, 'e2b.end={"at":1,"seconds":1}')
    paused.set_timeout(1)

    eventually(lambda: session_of(killed) not in sessions(front) and front.host(paused) is None)
    assert paused.get_info().state == SandboxState.PAUSED
    assert paused.files.read("note") == "kept"
    assert listed(front) == [paused.sandbox_id, spared.sandbox_id]
    assert copy in sessions(front)


def test_forks_snapshots_and_pauses_keep_files_and_variables(front: Front) -> None:
    box = front.create(envs={"A": "1"}, metadata={"of": "parent"})
    box.files.write("note", "first")
    forks, snapshot = box.fork(count=3, timeout=3600), box.create_snapshot(name="step-1")
    box.files.write("note", "second")
    assert [box.pause(), box.pause(), box.is_running()] == [True, False, False]

    restored = front.create(snapshot.snapshot_id, envs={"B": "2"})
    assert [output(it, "cat note; echo $A$B") for it in forks] == ["first1\n"] * 3
    assert output(restored, "cat note; echo $A$B") == "first12\n"
    assert [it.get_info().metadata for it in (forks[0], restored)] == [{"of": "parent"}, {}]
    assert output(box.connect(), "cat note; echo $A") == "second1\n"

    assert box.list_snapshots().next_items() == [snapshot]
    assert Sandbox.delete_snapshot(snapshot.snapshot_id, **front.options)
    assert restored.files.read("note") == "first"
    with pytest.raises(SandboxException, match="template 'step-1' not found"):
        front.create(snapshot.snapshot_id)


def test_nothing_drops_a_live_process_unless_somebody_accepts_that(front: Front) -> None:
    def busy(front: Front, **options: object) -> Sandbox:
        box = front.create(**options)
        output(box, "sleep 1000 >/dev/null 2>&1 & until pidof sleep; do :; done")
        return box

    box = busy(front)
    for call in (box.fork, box.pause, box.create_snapshot):
        with pytest.raises(SandboxException, match=r'400.*would lose its processes \["sleep"\]'):
            call()
    assert sessions(front) == {session_of(box)}
    box.create_snapshot(mode="filesystem")
    assert box.pause(mode="filesystem")
    output(box.connect(), "! pidof sleep && touch /dev/shm/note")
    with pytest.raises(SandboxException, match="/dev/shm"):
        box.fork()

    waived = busy(front, metadata={"forklog.drop_processes": "true"})
    for parent in (waived, busy(front.another("--drop-processes"))):
        output(parent.fork(timeout=3600)[0], "! pidof sleep")

    # Nobody can be refused at a deadline, so whoever comes back is.
    expired = busy(front, lifecycle={"on_timeout": "pause"})
    expired.set_timeout(0)
    with pytest.raises(SandboxException, match=r"was paused without its processes.*sleep"):
        expired.connect()
    output(expired.connect(on_resume="reboot"), "! pidof sleep")


def test_a_key_has_its_tokens_namespace_and_scope(front: Front) -> None:
    cluster = front.cluster
    red, blue = (Front(cluster, front.url, cluster.token(f"--namespace={it}")) for it in "rb")
    layout = cluster.layout(ROOT)
    as_red = cluster.environment | {"FORKLOG_TOKEN": red.key}
    cluster.run("import", "--oci", layout, "--name=base", env=as_red).ok()
    box = red.create()
    assert output(box, "echo mine") == "mine\n"
    assert [listed(red), listed(blue)] == [[box.sandbox_id], []]

    reader = Front(cluster, front.url, cluster.token("--scope=read-only"))
    assert listed(reader) == [box.sandbox_id]
    for stranger in (blue, reader, Front(cluster, front.url, "e2b_00")):
        with pytest.raises(AuthenticationException):
            stranger.connect(box)
    shown = httpx.get(f"{front.url}/sandboxes/{box.sandbox_id}", headers={"X-API-Key": reader.key})
    assert shown.is_success
    assert box._envd_access_token not in shown.text

    another = {"E2b-Sandbox-Id": box.sandbox_id, "X-Access-Token": red.create()._envd_access_token}
    assert httpx.get(f"{front.url}/files?path=/etc/passwd", headers=another).status_code == 401
    with pytest.raises(SandboxNotFoundException):
        Sandbox.get_info(box.sandbox_id[:-8] + "0" * 8, **red.options)


def test_what_is_not_served_is_refused_by_name_and_makes_nothing(front: Front) -> None:
    refused = {
        "network.allowOut": {"network": {"allow_out": ["a.example"], "deny_out": ["0.0.0.0/0"]}},
        "volumeMounts": {"volume_mounts": {"/data": "shared"}},
        "at most 16384 bytes": {"metadata": {"note": "x" * 20_000}},
        "lacks network=out": {"allow_internet_access": True},
        "template 'missing' not found": {"template": "missing"},
    }
    for words, options in refused.items():
        with pytest.raises(SandboxException, match=re.escape(words)):
            front.create(**options)
    assert sessions(front) == set()

    with httpx.Client(base_url=front.url, headers={"X-API-Key": front.key}) as web:
        answers = [
            web.post("/v2/sandboxes", content="{"),
            web.post("/v2/sandboxes", json={"templateID": "base", "timeout": -1}),
            web.get("/v2/sandboxes?limit=0"),
            web.get("/volumes"),
        ]
    assert [it.json()["code"] for it in answers] == [400, 400, 400, 501]


def test_a_repeated_request_gives_the_same_sandbox(front: Front) -> None:
    first, again = (it.create(idempotency_key="once") for it in (front, front.another()))
    assert first.sandbox_id == again.sandbox_id
    with pytest.raises(SandboxException, match="422"):
        front.create(idempotency_key="once", envs={"OTHER": "request"})
    assert sessions(front) == {session_of(first)}
