"""Commands, files and lifetimes, for a trainer that has only the HTTP API."""

import asyncio
import mmap
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import PATIENCE, eventually, running, sh

import forklog
from forklog import _multiplexing, _servers

BIG = random.Random(0).randbytes((3 << 20) + 1)


@pytest.fixture(scope="module")
def cluster():
    with running("--runtime", "runc") as started:
        yield started


@pytest.fixture
def workspace(client, busybox):
    with client.resume(client.create(client.import_image(busybox)), host="any") as mounted:
        yield mounted


def test_a_command_has_the_images_defaults_unless_told_otherwise(workspace):
    script = 'echo $FROM $PWD $(id -u); echo "$0" >&2; exit 125'
    done = workspace.exec("sh", "-c", script, "ü")
    assert (done.returncode, done.stdout, done.stderr) == (125, b"image /work 0\n", "ü\n".encode())
    done = workspace.exec("sh", "-c", script, env={"FROM": "call"}, cwd="/tmp", user="ann")
    assert done.stdout == b"call /tmp 1000\n"
    assert workspace.exec("missing").returncode == 127
    with pytest.raises(forklog.Invalid, match="UTF-8"):
        workspace.exec("cat", os.fsdecode(b"\xff"))
    with pytest.raises(TypeError, match="timeout"):
        workspace.exec("true", timeout=1)


def test_commands_past_those_that_have_a_connection_each_share_one(cluster, workspace, monkeypatch):
    monkeypatch.setattr(_servers, "WAITING_CALLS_APART", 1)
    monkeypatch.setattr(_servers, "CALLS_AT_ONCE", 2)
    monkeypatch.setattr(_multiplexing, "CALLS_PER_CONNECTION", 8)

    async def main():
        async with forklog.AsyncClient(cluster=cluster.directory, timeout=PATIENCE) as client:
            # None can end until all have started.
            script = "touch /tmp/n$0; until [ -e /tmp/go ]; do sleep 0.1; done; cat; exit $0"
            inputs = [BIG if n % 10 == 1 else b"%d" % n for n in range(30)]
            commands = [
                asyncio.create_task(
                    client.exec(workspace.lease, "sh", "-c", script, str(n), stdin=it)
                )
                for n, it in enumerate(inputs)
            ]
            count = "until [ $(ls /tmp/n* | wc -l) = 30 ]; do sleep 0.1; done"
            await client.exec(workspace.lease, "sh", "-c", count)
            await client.sync(workspace.lease)
            commands.pop().cancel()
            with pytest.raises(forklog.Invalid, match="no program"):
                await client.exec(workspace.lease, "")
            await client.exec(workspace.lease, "touch", "/tmp/go")
            for n, done in enumerate(await asyncio.gather(*commands)):
                assert (done.returncode, done.stdout) == (n, inputs[n])

    asyncio.run(main())


def test_an_image_may_be_a_tar_and_the_root_of_another_workspace(client, busybox, tree, tmp_path):
    sh(f"tar cf {tmp_path}/image.tar .", busybox)
    image = client.import_image(tmp_path / "image.tar", tag="latest")
    with client.resume(client.create(client.import_dir(tree)), host="any") as workspace:
        assert workspace.exec("cat", "file", image=image).stdout == b"first\n"
    with pytest.raises(forklog.NotFound):
        client.import_image(tmp_path / "missing.tar")
    with pytest.raises(forklog.Invalid):
        client.import_image(tree)


def test_streams_are_exact_and_bounded(workspace):
    seen = {"stdout": bytearray(), "stderr": bytearray()}
    script = "tee /tmp/copy; cat /tmp/copy >&2"
    done = workspace.exec(
        *("sh", "-c", script),
        stdin=BIG,
        output_limit=10,
        on_output=lambda stream, data: seen[stream].extend(data),
    )
    assert seen == {"stdout": BIG, "stderr": BIG}
    gap = b"\n[forklog left out %d bytes]\n" % (len(BIG) - 10)
    assert (done.stdout, done.truncated) == (BIG[:5] + gap + BIG[-5:], True)
    assert workspace.exec("head", "-c", "3", stdin=BIG).stdout == BIG[:3]


def test_a_key_runs_once_and_owns_up_to_output_that_is_gone(workspace):
    words = ["sh", "-c", "echo ran >> /runs; cat"]
    assert workspace.exec(*words, stdin=BIG, key="k").stdout == BIG
    again = workspace.exec(*words, stdin=BIG, key="k")
    assert again.truncated
    assert again.stdout.startswith(b"\n[forklog left out")
    assert workspace.read_file("runs") == b"ran\n"
    with pytest.raises(forklog.KeyReused):
        workspace.exec("true", key="k")


def test_a_time_limit_and_a_cancellation_kill_the_command(cluster, workspace):
    with pytest.raises(forklog.TimedOut):
        workspace.exec("sleep", "9999", time_limit=0.5)

    async def cancel():
        async with forklog.AsyncClient(cluster=cluster.directory, timeout=PATIENCE) as client:
            started = asyncio.Event()
            words = ["sh", "-c", "echo started; sleep 9999"]
            call = client.exec(workspace.lease, *words, on_output=lambda *_: started.set())
            task = asyncio.create_task(call)
            await started.wait()
            # Some frameworks cancel at every await.
            while task.cancel():  # noqa: ASYNC110
                await asyncio.sleep(0)

    asyncio.run(cancel())
    eventually(lambda: b"9999" not in workspace.exec("ps").stdout)


def test_a_command_outlives_its_server_and_is_fenced_by_a_pause(own_cluster_with_runtime, busybox):
    cluster = own_cluster_with_runtime
    with ThreadPoolExecutor() as pool, cluster.client() as client:
        workspace = client.resume(client.create(client.import_image(busybox)), host="any")

        def start(marker, script):
            running = pool.submit(workspace.exec, "sh", "-c", f"echo ran >> /{marker}; {script}")
            eventually((workspace.path / marker).exists)
            return running

        counting = start("first", "n=0; until [ -e /go ]; do echo $((n += 1)); sleep 0.01; done")
        for server in "server-0", "server-1":
            cluster.cli("cluster", "kill", server)
            cluster.cli("cluster", "restart", server)
        workspace.write_file("go", "")
        numbers = [int(line) for line in counting.result().stdout.split()]
        assert numbers == list(range(1, numbers[-1] + 1))
        assert workspace.read_file("first") == b"ran\n"

        sleeping = start("second", "sleep 9999")
        workspace.pause()
        with pytest.raises(forklog.Fenced):
            sleeping.result()


def test_no_link_leads_a_file_out_of_the_workspace(client, session, tmp_path):
    outside = tmp_path / "outside"
    outside.write_text("the host's")
    with client.resume(session, host="any") as workspace:
        workspace.write_file(str(outside)[1:], "the workspace's")
        (workspace.path / "absolute").symlink_to(outside)
        (workspace.path / "relative").symlink_to(os.path.relpath(outside, workspace.path))
        for link in "absolute", "relative":
            with pytest.raises(forklog.Invalid):
                workspace.read_file(link)
            workspace.write_file(link, link)
            assert workspace.read_file(link) == link.encode()
        with pytest.raises(forklog.Invalid):
            workspace.write_file(outside, "")
    assert outside.read_text() == "the host's"


def test_a_directory_goes_in_as_it_is_and_files_come_out_whole(workspace, tree, tmp_path):
    (tree / "big").write_bytes(BIG)
    script = r"""chmod 444 big; mkdir -p a/shut many; ln -s /etc/ a/link; touch empty $'\xff\n'
        cp file a/shut; chmod 500 a/shut; cd many; touch $(printf '%0250d ' $(seq 1000))"""
    sh(script, tree)
    workspace.put(tree, "/new/copy", owner=(1000, 1000))
    copy = workspace.path / "new/copy"
    listing = r"find . -printf '%p %y %m %l\n' | sort"
    assert sh(listing, copy) == sh(listing, tree)
    assert sh(f"diff -r --no-dereference . {tree}; find . ! -uid 1000", copy) == b""

    fetched = tmp_path / "fetched"
    workspace.get("new/copy/big", fetched)
    with pytest.raises(forklog.Invalid, match="limit"):
        workspace.get("new/copy/big", fetched, limit=len(BIG) - 1)
    with pytest.raises(forklog.NotFound):
        workspace.get("missing", fetched)
    assert fetched.read_bytes() == BIG
    assert sorted(tmp_path.iterdir()) == [fetched, tree]
    assert workspace.read_file("new/copy/empty") == b""
    with pytest.raises(forklog.NotFound):
        workspace.put(tmp_path / "missing", "x")


def test_a_file_that_changes_while_it_is_read_is_one_version_or_an_error(workspace, monkeypatch):
    file, new, call = workspace.path / "result", workspace.path / "new", _servers.Servers.call

    def read_across(change):
        async def change_after_first_piece(servers, name, body, **options):
            reply = await call(servers, name, body, **options)
            if name == "get":
                change()
            return reply

        file.write_bytes(BIG)
        monkeypatch.setattr(_servers.Servers, "call", change_after_first_piece)
        return workspace.read_file("result")

    def write(mode, data):
        with file.open(mode) as opened:
            opened.write(data)

    def write_mapped():
        with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapped:
            mapped[:] = BIG[::-1]

    assert read_across(lambda: (new.write_bytes(BIG[::-1]), new.replace(file))) == BIG
    assert read_across(file.unlink) == BIG
    assert read_across(lambda: write("ab", b"more")) == BIG
    for change in lambda: write("r+b", BIG[::-1]), lambda: write("wb", BIG[:-1]), write_mapped:
        with pytest.raises(forklog.Invalid, match="changed"):
            read_across(change)


def test_a_mount_lasts_while_its_client_renews_it(cluster, client, session):
    def is_held(workspace):
        return client.show(workspace.session).holder is not None

    with cluster.client() as living:
        kept = living.spawn(session, 1, ttl=5)
        kept.roll_back(0, kept.parent)
        # This one's term starts later, so its end shows that the first has had to be renewed.
        with cluster.client() as dying:
            dropped = dying.resume(session, host="any", ttl=6)
            dropped.write_file("file", "saved at the end")
        eventually(lambda: not is_held(dropped))
        assert client.read(session, "file") == b"saved at the end"
        kept[0].sync()
    eventually(lambda: not is_held(kept[0]))
    with pytest.raises(forklog.Fenced):
        client.renew(kept[0].lease)


def test_a_renewal_does_not_queue_behind_commands(cluster, workspace, monkeypatch):
    monkeypatch.setattr(_servers, "CALLS_AT_ONCE", 0)
    with cluster.client() as crowded:
        crowded.renew(workspace.lease)


def test_forks_keep_their_bytes_apart_while_servers_die(own_cluster_with_runtime, busybox):
    cluster = own_cluster_with_runtime

    def work(fork, faults):
        rounds = 0
        while rounds < 2 or not faults.done():
            data = fork.lease.encode() + BIG[rounds : rounds + 600_000]
            fork.write_file("in", data)
            done = fork.exec("sh", "-c", "echo >> /runs; cat /in - | tee /out", stdin=data)
            assert done.stdout == fork.read_file("out") == data * 2
            rounds += 1
        assert fork.read_file("runs") == b"\n" * rounds

    def kill_servers():
        for server in ["server-0", "server-1"] * 2:
            eventually(lambda: all((fork.path / "out").exists() for fork in forks))
            cluster.cli("cluster", "kill", server)
            cluster.cli("cluster", "restart", server)

    with ThreadPoolExecutor(17) as pool, cluster.client() as client:
        parent = client.create(client.import_image(busybox))
        with client.spawn(parent, 16, ttl=30) as forks:
            faults = pool.submit(kill_servers)
            list(pool.map(work, forks, [faults] * 16))
            faults.result()


def test_a_run_is_committed_measured_and_deleted_by_its_label(client, tree, session):
    labels = {"run": "seven"}
    parent = client.create(client.import_dir(tree), labels=labels)
    workspace = client.resume(parent, host="any")
    workspace.write_file("big", BIG)
    base = client.commit(parent, name="prepared")
    children = client.fork(parent, 100).children
    (group,) = (group for group in client.du("run").groups if group.name == "seven")
    assert (group.sessions, group.bytes >= len(BIG)) == (101, True)

    with pytest.raises(forklog.Invalid):
        client.delete_labelled({})
    with pytest.raises(forklog.Held):
        client.delete_labelled(labels)
    assert sorted(client.delete_labelled(labels, force=True)) == sorted([parent, *children])
    assert client.read(client.create(base), "big") == BIG
    assert client.show(session).labels == {}
