import asyncio
import contextlib
import multiprocessing
import os
import pickle
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import PATIENCE

import forklog


def test_a_workspace_is_saved_and_released_when_its_block_ends(client, session):
    with client.resume(session, owner=(1234, 99)) as workspace:
        assert (workspace.path / "file").stat().st_uid == 1234
        assert client.show(session).holder.lease == workspace.lease
    with pytest.raises(ZeroDivisionError), client.resume(session) as workspace:  # noqa: PT012
        (workspace.path / "file").write_text("second\n")
        raise ZeroDivisionError
    assert client.show(session).holder is None
    assert client.read(session, "file") == b"second\n"


def test_a_background_fsync_does_not_wait_for_the_store_and_a_sync_does(cluster, client, session):
    with client.resume(session, fsync="background") as parent:
        with client.spawn(session, 1, fsync="background") as forks:
            workspaces = parent, forks.take_over(0)
            with contextlib.ExitStack() as stack:
                files = [stack.enter_context((it.path / "file").open("r+b")) for it in workspaces]
                for file in files:
                    file.read()
                cluster.cli("cluster", "freeze", "store")
                stack.callback(cluster.cli, "cluster", "thaw", "store")
                for file in files:
                    os.pwrite(file.fileno(), b"F", 0)
                    os.fsync(file.fileno())
        assert client.read(parent.sync(), "file") == b"First\n"


def test_the_rollout_step_with_asyncio(cluster, session):
    async def step():
        async with forklog.AsyncClient(cluster=cluster.directory) as client:
            async with await client.spawn(session, 4, hosts=["host-1", "host-2"]) as forks:
                assert [fork.host for fork in forks] == ["host-1", "host-2"] * 2
                for index, fork in enumerate(forks):
                    await asyncio.to_thread((fork.path / f"new-{index}").write_text, "x")
            for fork in forks[1], forks[3]:
                assert (await client.merge(fork.session, session)).applied
            return sorted([file.path async for file in client.ls(session)])

    assert asyncio.run(step()) == ["file", "new-1", "new-3"]


def test_both_clients_have_the_same_methods():
    def methods(kind):
        return {name for name in dir(kind) if not name.startswith("_")}

    assert methods(forklog.Client) == methods(forklog.AsyncClient)
    assert methods(forklog.Workspace) == methods(forklog.AsyncWorkspace)
    assert methods(forklog.Workspaces) == methods(forklog.AsyncWorkspaces)


def test_a_conflict_is_a_value(client, session):
    name = os.fsdecode(b"not-utf8-\xff")
    with client.spawn(session, 2) as forks:
        for fork in forks:
            (fork.path / name).write_text(fork.session)
    first, second = (fork.session for fork in forks)
    assert client.merge(first, session).applied

    refused = client.merge(second, session)
    assert not refused.applied
    assert [(it.path, it.kind) for it in refused.conflicts] == [(name, "add/add")]
    decided = client.merge(second, session, take_source=["not-*"]).decided
    assert [(it.path, it.rule) for it in decided] == [(name, "take-source")]
    assert client.read(session, name) == second.encode()


def test_a_merge_says_what_stayed_behind(client, session):
    with client.spawn(session, 2) as forks:
        for fork in forks:
            (fork.path / ".gitignore").write_text("*.pt\n")
            (fork.path / "best.pt").write_text(fork.session)
    first, second = (client.merge(fork.session, session, preset="code") for fork in forks)
    assert (first.left_behind, first.lost, first.notes) == ([], [], [])
    assert [it.path for it in second.left_behind] == ["best.pt"]
    [note] = second.notes
    assert "--take-source '/best.pt'" in note


def test_a_preempted_child_is_fenced_and_its_replacement_is_paused(client, session):
    with client.spawn(session, 2, hosts=["host-0"]) as forks:
        lost = forks[0]
        (lost.path / "file").write_text("saved")
        saved = lost.sync()
        moved = forks.take_over(0, host="host-1")
        assert (moved.position, (moved.path / "file").read_text()) == (saved.position, "saved")
        with pytest.raises(forklog.Fenced):
            lost.sync()
    assert [client.show(fork.session).holder for fork in forks] == [None, None]


def test_a_fenced_child_fails_the_block_after_its_siblings_are_paused(client, session):
    forks = client.spawn(session, 3)
    with client.resume(forks[0].session, takeover=True), pytest.raises(forklog.Fenced), forks:
        pass
    assert all(client.show(fork.session).holder is None for fork in forks)


def test_each_refusal_is_its_own_exception(cluster, client, session):
    with client.resume(session) as workspace:
        (workspace.path / "file").write_text("second")
        with pytest.raises(forklog.Held) as held:
            client.resume(session)
    assert pickle.loads(pickle.dumps(held.value)).hint == held.value.hint is not None

    assert client.fork(session, 2, key="k") == client.fork(session, 2, key="k")
    client.trim(session, before=client.show(session).position)
    for error, call in [
        (forklog.KeyReused, lambda: client.fork(session, 3, key="k")),
        (forklog.Trimmed, lambda: client.fork(f"{session}@{workspace.position}")),
        (forklog.NotFound, lambda: client.fork(f"{session}@99")),
        (forklog.NotFound, lambda: client.show(f"{session}ff")),
        (forklog.Invalid, lambda: client.show("nonsense")),
        (forklog.NotFound, lambda: client.read(session, "absent")),
        (forklog.Invalid, lambda: client.fork(session, 0)),
        (forklog.Invalid, lambda: client.merge(session, session, exclude="*.o")),
        (forklog.Denied, lambda: client.add_shards(9)),
    ]:
        with pytest.raises(error):
            call()


def test_a_waiting_resume_follows_the_holder(client, session):
    with ThreadPoolExecutor() as threads:
        with client.resume(session) as holder:
            waiter = threads.submit(client.resume, session, wait=True)
            (holder.path / "file").write_text("second")
            holder.sync()
            assert not waiter.done()
        with waiter.result() as workspace:
            assert (workspace.path / "file").read_text() == "second"


def test_listings_go_through_every_page(client, session):
    labels = {"run": uuid.uuid4().hex}
    children = client.fork(session, 5, labels=labels).children
    assert [it.session for it in client.sessions(labels, page_size=2)] == children
    family = client.graph(session, page_size=2)
    assert [(it.from_.session, it.to.session) for it in family.edges] == [
        (session, child) for child in children
    ]
    assert client.show(session).base in [it.base for it in client.bases(page_size=1)]

    with client.resume(session) as workspace:
        for name in "abc":
            (workspace.path / name).write_text(name)
            last = workspace.sync()
        files, changes = client.ls(session, page_size=1), client.diff(session, page_size=1)
        firsts = next(files), next(changes)
        (workspace.path / "too-late").touch()
    assert sorted(it.path for it in [firsts[0], *files]) == ["a", "b", "c", "file"]
    assert [it.path for it in [firsts[1], *changes]] == ["a", "b", "c"]
    positions = [it.position for it in client.log(session, page_size=2)]
    assert last.position in positions
    assert positions == list(range(positions[0], workspace.position - 1, -1))


def test_a_large_file_is_read_in_parts(client, tree):
    data = os.urandom(9 << 20)
    (tree / "large").write_bytes(data)
    base = client.import_dir(tree)
    assert client.read(base, "large") == data
    assert client.read(base, "large", offset=5, length=7) == data[5:12]
    assert client.read(base, "large", offset=len(data) + 1) == b""


def test_a_forked_process_needs_its_own_client(cluster, client, session):
    def child():
        with pytest.raises(forklog.Invalid, match="parent process"):
            client.show(session)
        assert cluster.client().show(session).session == session

    process = multiprocessing.get_context("fork").Process(target=child)
    process.start()
    process.join()
    assert process.exitcode == 0


def test_operating_a_cluster(own_cluster, tree):
    with own_cluster.client() as client:
        assert len(client.add_shards(9).shards) == len(client.status().shards) == 9
        assert client.drain("host-0").draining
        base = client.import_dir(tree, name="named")
        assert client.show_base("named").base == base
        session = client.create("named")
        with client.resume(session) as workspace:
            assert workspace.host == "host-1"
        assert client.check().problems == []
        client.delete(session)
        client.delete_base(base)
        assert client.gc().bytes_live == 0
        assert list(client.sessions()) == list(client.bases()) == []


def test_a_forked_process_leaves_its_parents_connections_alone(cluster, session):
    script = f"""if True:
        import gc, os, sys, forklog
        client = forklog.Client(timeout={PATIENCE})
        server = client.status().server
        if os.fork() == 0:
            client = forklog.Client(timeout={PATIENCE})
            gc.collect()
            print(client.show("{session}").session)
            sys.exit()
        os.wait()
        # A connection that the child had closed would make it move to the other server.
        print(client.status().server == server)"""
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", script]
    done = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    assert (done.stdout.split(), done.stderr) == ([session, "True"], "")
