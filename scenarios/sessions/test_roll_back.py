"""`roll-back` on the command line."""

from pathlib import Path

from harness import Cluster, Mount, promise


def save(cluster: Cluster, mount: Mount, name: str) -> str:
    (mount.path / name).write_text(name)
    return cluster.cli("sync", mount.lease)


def roll_back(cluster: Cluster, mount: Mount, to: str, *flags: str) -> Mount:
    answer = cluster.call("roll-back", mount.lease, f"--to={to}", *flags)
    return Mount(answer["session"], answer["lease"], Path(answer["path"]))


def names_in(mount: Mount) -> list[str]:
    return sorted(it.name for it in mount.path.iterdir())


def test_it_ends_the_lease_and_happens_once_for_its_key(cluster: Cluster) -> None:
    old = cluster.resume()
    checkpoint = save(cluster, old, "one")
    save(cluster, old, "two")
    new = roll_back(cluster, old, checkpoint, "--key=k")
    promise(names_in(new) == ["file", "one"] and new.session != old.session)
    promise(roll_back(cluster, old, checkpoint, "--key=k") == new)
    error = cluster.run("--json", "sync", old.lease).json["error"]
    promise((error["kind"], error["cause"]) == ("fenced", "rolled_back"), error)
    promise([it["path"] for it in cluster.call("diff", new.session)["changes"]] == ["one"])


def test_a_refusal_leaves_the_lease_as_it_was(cluster: Cluster) -> None:
    mount, stranger = cluster.resume(), cluster.create()
    refusals = {
        (f"--to={mount.session}@99",): "not_found",
        (f"--to={stranger}@0",): "invalid",
        (f"--to={mount.session}@0", "--host=host-9"): "not_found",
        (f"--to={mount.session}@0", "--host-timeout=1s"): "invalid",
    }
    for flags, kind in refusals.items():
        promise(cluster.run("--json", "roll-back", mount.lease, *flags).kind == kind, flags)
    save(cluster, mount, "still")
    promise(len(cluster.call("list")["sessions"]) == 2)


def test_a_kept_session_survives_trims_collection_and_merges(cluster: Cluster) -> None:
    parent = cluster.create()
    mount = cluster.resume(cluster.call("fork", parent)["children"][0])
    kept = ["file"]
    for number in range(3):
        checkpoint = save(cluster, mount, f"kept{number}")
        save(cluster, mount, f"undone{number}")
        mount = roll_back(cluster, mount, checkpoint, "--same-session")
        promise(names_in(mount) == (kept := [*kept, f"kept{number}"]))
        cluster.call("gc")
    (mount.path / "last").write_text("moved")
    mount = roll_back(cluster, mount, mount.session, "--same-session")
    head = cluster.call("pause", mount.lease)["position"]
    cluster.call("trim", mount.session, f"--before={head}")
    cluster.call("gc")
    cluster.call("merge", mount.session, f"--into={parent}")
    promise(names_in(cluster.resume(parent)) == [*kept, "last"])
    cluster.call("check")


def test_a_kept_session_loses_no_other_callers_writes(cluster: Cluster) -> None:
    old = cluster.resume()
    checkpoint = save(cluster, old, "one")
    other = cluster.resume(old.session, "--takeover")
    again = cluster.run("--json", "roll-back", old.lease, f"--to={checkpoint}", "--same-session")
    promise(again.kind == "held", again)
    roll_back(cluster, old, checkpoint)
    save(cluster, other, "still")


def test_fenced_suggests_a_resume_only_if_the_session_is_there(cluster: Cluster) -> None:
    paused, deleted = cluster.resume(), cluster.resume()
    cluster.call("pause", paused.lease)
    cluster.call("delete", deleted.session, "--force")
    for call in "sync", "renew":
        said = [cluster.run(call, it.lease).err for it in (paused, deleted)]
        promise(["resume" in it for it in said] == [True, False], said)
