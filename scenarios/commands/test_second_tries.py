"""What a repeated key or a corrected command finds of the first."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

import pytest

import forklog
from harness import TRIGGER, Cluster, Result, Scene, promise
from harness.processes import kill_and_await, listening_shim


@pytest.mark.parametrize("runtime", ["runc", "crun", "runsc"])
def test_only_a_command_that_runs_fixes_the_image(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = cluster.resume(cluster.create(None, "--workdir=/made"))
    wrong, right = (f"--image={cluster.image(f'echo {it} > name')}" for it in ("wrong", "right"))
    assert cluster.exec(mount, ":", wrong, "--cwd=/missing", "--json").kind == "invalid"
    assert cluster.exec(mount, ":", wrong, "--cwd=missing", "--json").kind == "invalid"
    promise(cluster.exec(mount, "cat /name", right).out == "right\n")
    promise("another image" in cluster.exec(mount, ":", wrong).err)
    kill_and_await(listening_shim(mount))
    assert cluster.exec(mount, ":", "--json").kind == "interrupted"
    promise("another image" in cluster.exec(mount, ":", wrong).err)
    promise(cluster.exec(mount, "cat /name", right).out == "right\n")


def test_a_repeat_needs_the_same_input(cluster: Cluster) -> None:
    mount, data = cluster.container(), bytes(1 << 20)
    for _ in range(2):
        assert cluster.exec(mount, "wc -c", "--key=k", given=data).ok().out == f"{len(data)}\n"
    with cluster.client() as client:
        assert client.exec(mount.lease, "wc", key="p", stdin=data).returncode == 0
        for other in (data[:-1], data + b"1", data[:-1] + b"1"):
            done = cluster.exec(mount, "wc -c", "--key=k", "--json", given=other)
            promise(done.kind == "key_reused", done)
            with pytest.raises(forklog.KeyReused):
                client.exec(mount.lease, "wc", key="p", stdin=other)
        assert client.exec(mount.lease, "wc", key="p", stdin=data).returncode == 0


def test_no_repeat_adds_to_an_input_that_began_otherwise(cluster: Cluster) -> None:
    words = ["exec", cluster.container().lease, "--key=k", "--", "cat"]
    first = cluster.start(*words, stdin=subprocess.PIPE, bufsize=0)
    assert first.stdin and first.stdin.write(b"one\n") and first.stdout and first.stdout.readline()
    first.kill()
    Result.of(first)
    promise(cluster.run(*words, given=b"ONE\nTWO\n").code == 125)
    promise(cluster.run(*words, given=b"one\ntwo\n").ok().out == "one\ntwo\n")


@pytest.mark.parametrize("runtime", ["runc", "crun", "runsc"])
def test_a_late_kill_ends_only_its_own_commands_daemons(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = cluster.container("", "--workdir=/dev/shm/new/dir")
    cluster.exec(mount, ":", "--key=none").ok()
    for key in ("901", "902"):
        cluster.exec(mount, f"setsid sleep {key} > /dev/null 2>&1 &", f"--key={key}").ok()
    for key in ("none", "902"):
        cluster.post("exec/kill", json={"lease": mount.lease, "key": key}).raise_for_status()
    left = cluster.exec(mount, "ps").ok().out
    promise("sleep 901" in left and "sleep 902" not in left, left)


def test_two_early_callers_cannot_mix_their_inputs(cluster: Cluster) -> None:
    words = ["exec", cluster.container().lease, "--key=k", "--", "sh", "-c", "echo; cat"]
    first, second = (cluster.start(*words, stdin=subprocess.PIPE, bufsize=0) for _ in range(2))
    assert first.stdout and first.stdout.readline() and second.stdout and second.stdout.readline()
    assert first.stdin and first.stdin.write(b"one\n") and first.stdout.readline()
    done = Result.of(second, b"ONE\ntwo\n" if TRIGGER else b"one\ntwo\n")
    promise(done.code == 125 * TRIGGER, done)


@pytest.mark.parametrize(
    ("late", "code"), [(b"one\n", 0), (b"ONE\n", 125), (b"one\n2", 125), (b"", 125)]
)
def test_an_early_caller_gets_no_outcome_of_another_input(
    cluster: Cluster, late: bytes, code: int
) -> None:
    words = ["exec", cluster.container().lease, "--key=k", "--", "sh", "-c", "echo; cat"]
    first, second = (cluster.start(*words, stdin=subprocess.PIPE, bufsize=0) for _ in range(2))
    assert first.stdout and first.stdout.readline() and second.stdout and second.stdout.readline()
    assert Result.of(first, b"one\n").ok() and second.stdout.readline()
    done = Result.of(second, late)
    promise(done.code == code, done)


@pytest.mark.parametrize("letters", [b"aaaa", b"abab"])
def test_racing_callers_get_only_the_outcome_of_their_own_input(
    cluster: Cluster, letters: bytes
) -> None:
    mount = cluster.container()

    def send(letter: int) -> int | None:
        data = bytes([letter]) * (3 << 20)
        try:
            done = client.exec(mount.lease, "sha256sum", key="k", stdin=data)
        except forklog.KeyReused:
            return None
        promise(sha256(data).hexdigest().encode() in done.stdout, done)
        return letter

    with cluster.client() as client, ThreadPoolExecutor(len(letters)) as pool:
        winners = [it for it in pool.map(send, letters) if it]
    promise(winners and len(winners) == letters.count(winners[0]), winners)


def test_simultaneous_late_kills_are_all_confirmed_under_gvisor(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc")
    mount = cluster.container()

    def kill(key: str) -> int:
        return cluster.post("exec/kill", json={"lease": mount.lease, "key": key}).status_code

    with ThreadPoolExecutor(4) as pool:
        for key in "abcd":
            cluster.exec(mount, "setsid sleep 901 > /dev/null 2>&1 &", f"--key={key}").ok()
            codes = list(pool.map(kill, key * 4))
            promise(codes == [200] * 4, codes)
    promise("sleep 901" not in cluster.exec(mount, "ps").ok().out)
