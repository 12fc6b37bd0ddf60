"""Keys that two kinds of call share, and late copies of calls that nobody numbered."""

import pytest

from harness import TRIGGER, Cluster, Scene, promise


def test_the_key_of_an_import_is_free_for_all_creates_or_none(scene: Scene) -> None:
    cluster, kinds = scene.up(shards=4 if TRIGGER else 1), set()
    for key in (f"--key=task-{it}" for it in range(24)):
        kinds.add(cluster.run("--json", "create", cluster.base("touch file", key), key).kind)
        assert kinds <= {"ok", "key_reused"}
        promise(len(kinds) == 1, key)


def test_a_refused_key_stays_free_for_a_caller_that_numbers_nothing(cluster: Cluster) -> None:
    """A late copy of the refused call would be these same bytes, and so applies too, but once."""
    request = {"base": "later", "key": "key"}
    assert cluster.post("create", json=request).status_code == 404
    cluster.base("touch file", "--name=later")
    answers = [cluster.post("create", json=request).raise_for_status().json() for _ in range(2)]
    made = [{"session": it["session"]} for it in cluster.call("list")["sessions"]]
    promise(answers == made * 2, (answers, made))


def test_a_delete_by_name_needs_a_key(cluster: Cluster) -> None:
    base = cluster.base("touch file", "--name=task")
    refusal = cluster.post("delete-base", json={"base": "task"})
    promise(refusal.status_code == 400 and "`key`" in refusal.text, refusal.text)
    assert cluster.call("show", "task")["base"] == base
    assert cluster.post("delete-base", json={"base": base}).json() == {"deleted": [base]}


@pytest.mark.parametrize("by", ["http", "command", "python"])
def test_a_repeated_delete_spares_the_next_base_of_its_name(cluster: Cluster, by: str) -> None:
    def delete(key: str) -> None:
        if by == "http":
            cluster.post("delete-base", json={"base": "task", "key": key}).raise_for_status()
        elif by == "command":
            cluster.call("delete", "task", f"--key={key}")
        else:
            with cluster.client() as client:
                client.delete_base("task", key=key)

    cluster.base("touch old", "--name=task")
    delete("first")
    new = cluster.base("touch new", "--name=task")
    delete("first")
    promise(cluster.call("show", "task")["base"] == new)
    delete("second")
    promise(cluster.run("--json", "show", "task").kind == "not_found")
