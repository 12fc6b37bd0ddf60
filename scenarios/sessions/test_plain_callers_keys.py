"""Keys that two kinds of call share, and late copies of calls that nobody numbered."""

from harness import TRIGGER, Cluster, Scene, known_issue, promise


def test_the_key_of_an_import_is_free_for_all_creates_or_none(scene: Scene) -> None:
    cluster, kinds = scene.up(shards=4 if TRIGGER else 1), set()
    for key in (f"--key=task-{it}" for it in range(24)):
        kinds.add(cluster.run("--json", "create", cluster.base("touch file", key), key).kind)
        assert kinds <= {"ok", "key_reused"}
        promise(len(kinds) == 1, key)


@known_issue(
    harm="wrong answer",
    text="For a caller over HTTP that sends no `attempt.last_refusal`, a late copy of a refused"
    " call can still apply.",
)
def test_a_refusal_is_final_for_a_caller_that_numbers_nothing(cluster: Cluster) -> None:
    request = {"base": "later", "key": "key"}
    assert cluster.post("create", json=request).status_code == 404
    cluster.base("touch file", "--name=later")
    if TRIGGER:
        cluster.post("create", json=request)
    promise(not cluster.call("list")["sessions"])


@known_issue(
    harm="wrong answer",
    text="A late copy of a `delete-base` by name that has no `attempt` deletes the next base"
    " of that name.",
)
def test_an_unnumbered_delete_spares_the_next_base_of_its_name(cluster: Cluster) -> None:
    cluster.base("touch old", "--name=task")
    cluster.post("delete-base", json={"base": "task"}).raise_for_status()
    cluster.base("touch new", "--name=task")
    if TRIGGER:
        cluster.post("delete-base", json={"base": "task"})
    created = cluster.run("--json", "create", "task")
    promise(created.kind == "ok", created)
