"""A session records how its commands start, and each lease starts its services."""

import json

import pytest

import forklog
from harness import Cluster, promise

# It notes each of its starts, and says when it has.
COUNTER = "echo $WORD$SECRET $PWD $(id -u) >> /tmp/starts; echo up; exec sleep 999"
WHO = "echo $WORD $OTHER $PWD $(id -u)"


def settled(workspace: forklog.Workspace, **changes: object) -> forklog.models.ServiceInfo:
    """Waits until the one service has ended, or has said that it is up."""
    found = workspace.services(**changes)
    while found.services[0].exit is None and found.services[0].output != "up\n":
        found = workspace.services(after=found.revision)
    return found.services[0]


def test_commands_start_as_their_session_says_and_forks_inherit_it(cluster: Cluster) -> None:
    flags = ["--env=WORD=hi", "--env=OTHER=a=b", "--workdir=/new/place", "--user=ann"]
    parent = cluster.resume(cluster.create(cluster.image(), *flags))
    promise(cluster.exec(parent, WHO).ok().out == "hi a=b /new/place 1000\n")
    own = cluster.exec(parent, WHO, "--env=WORD=own", "--cwd=..", "--user=0").ok().out
    promise(own == "own a=b /new 0\n", own)

    (child,) = cluster.call("fork", parent.session, "--env=OTHER=c", "--user=0")["children"]
    cluster.call("delete", parent.session, "--force")
    cluster.call("gc")
    (grandchild,) = cluster.call("fork", child, "--resume")["children"]
    promise(cluster.cli("exec", grandchild["lease"], "--", "sh", "-c", WHO) == "hi c /new/place 0")
    shown = cluster.call("show", grandchild["session"])["startup"]
    env = {"OTHER": "c", "WORD": "hi"}
    promise(shown == {"env": env, "workdir": "/new/place", "user": "0", "services": {}}, shown)
    cluster.call("check")

    many = [f"--service=s{number}=true" for number in range(17)]
    large = "--env=LARGE=" + "x" * 10_000
    for mistake in (
        ["--workdir=relative"],
        ["--service=a b=true"],
        ["--service=a=true", "--service=a=false"],
        many,
        [large, large.replace("LARGE", "LARGER")],
        [large, "--count=1000"],
    ):
        promise(cluster.run("--json", "fork", child, *mistake).kind == "invalid", mistake[-1][:40])
    promise(len(cluster.call("list")["sessions"]) == 2)


def test_each_lease_starts_the_services_once_and_records_no_secret(cluster: Cluster) -> None:
    with cluster.client() as client:
        options = {"env": {"WORD": "hi"}, "workdir": "/srv", "user": "ann"}
        session = client.create(cluster.image(), services={"counter": COUNTER}, **options)
        with client.resume(session) as first:
            promise(first.exec("ls", "/tmp", no_services=True).stdout == b"")
            first.exec("sh", "-c", "until [ -s /tmp/starts ]; do sleep 0.1; done")
            with pytest.raises(forklog.Invalid, match="started otherwise"):
                first.services(env={"SECRET": "late"})
            promise(settled(first).exit is None)
            promise(cluster.cli("services", first.lease) == "counter: running\n  up")

        with client.spawn(session, 1, user=0) as (fork,):
            settled(fork, env={"SECRET": "-hush"})
            starts = fork.exec("sh", "-c", "cat /tmp/starts; echo [$SECRET]").stdout
            promise(starts == b"hi /srv 1000\nhi-hush /srv 0\n[]\n", starts)
            promise("hush" not in json.dumps(cluster.call("show", fork.session)))
        with client.spawn(session, 1, services={"counter": None}) as (fork,):
            promise(fork.services().services == [])


def test_a_failed_service_is_an_error_only_before_anything_has_acted(cluster: Cluster) -> None:
    with cluster.client() as client:
        # The first has more to say than any pipe holds, and nobody reads it.
        image, broken = cluster.image(), "yes | head -c 3000000; echo no such table >&2; exit 3"
        with client.resume(client.create(image, services={"db": broken})) as first:
            failed = settled(first)
            promise(failed.exit == 3 and len(failed.output) == 16 << 10, failed.exit)
            with pytest.raises(forklog.Invalid, match=r"(?s)db has exited with 3.*no such table"):
                first.exec("true")
            promise(first.exec("touch", "work", no_services=True).returncode == 0)
        with client.spawn(first.session, 1) as (fork,):
            promise(settled(fork).exit == 3 and fork.exec("true").returncode == 0)

        fragile = "until [ -e /tmp/poison ]; do sleep 0.1; done; exit 4"
        with client.resume(client.create(image, services={"db": fragile})) as other:
            other.exec("touch", "/tmp/poison")
            promise(settled(other).exit == 4 and other.exec("true").returncode == 0)


def test_a_mount_that_replaces_another_gives_its_services_the_same_secrets(
    cluster: Cluster,
) -> None:
    look = "sh", "-c", "until grep key /dev/shm/seen; do sleep 0.1; done"
    with cluster.client() as client:
        api = "echo key=$KEY > /dev/shm/seen; exec sleep 999"
        with client.spawn(client.create(cluster.image(), services={"api": api}), 1) as forks:
            client.services(forks[0].lease, env={"KEY": "hush"})
            checkpoint = forks[0].sync()
            # Neither this mount nor the next starts anything until it is used.
            promise(forks.roll_back(0, checkpoint).processes() == [])
            promise(forks.roll_back(0, checkpoint).exec(*look).stdout == b"key=hush\n")
            promise(forks.take_over(0).exec(*look).stdout == b"key=hush\n")
            forks.roll_back(0, checkpoint).services(env={"KEY": "renewed"})
            promise(forks[0].exec(*look).stdout == b"key=renewed\n")
            promise("hush" not in json.dumps(cluster.call("show", forks[0].session)))
