"""A trial's `merge` replaces its session, and loses nothing that it has not been told to."""

from pathlib import Path

import pytest

from adapters.test_search_in_trials import HELPERS, SERVICE
from harness import Cluster, promise
from harness.labs import INSPECT, in_lab

REFUSAL = """
async def refusal(call):
    try:
        await call
    except forklog.Invalid as refused:
        return refused.message
"""


@pytest.fixture(autouse=True)
def task(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    Path("compose.yaml").write_text(f"{SERVICE}  working_dir: /work\n")


def test_merges_and_a_command_that_overlap_are_all_kept(cluster: Cluster) -> None:
    program = """
        async def work(state):
            client, commands = own()._session.client, []
            merge_many = client.merge_many
            async def beside_a_command(*arguments, **options):
                commands.append(asyncio.create_task(sh(own(), f"touch {len(commands)}")))
                await asyncio.wait(commands[-1:], timeout=1)
                return await merge_many(*arguments, **options)
            client.merge_many = beside_a_command
            async def attempt(fork, name):
                await sh(fork, f"touch {name}")
                return (await own().merge([fork])).applied
            answer.extend(await asyncio.gather(*map(attempt, await own().fork(2), "ab")))
            await asyncio.gather(*commands)
            answer.append(await sh(own(), "echo *"))
        run(work)"""
    answer = in_lab(cluster, INSPECT, HELPERS, program)
    promise(answer == [True, True, "0 1 a b", None], answer)


def test_a_merge_takes_the_one_hosts_file_that_has_changed(cluster: Cluster) -> None:
    program = """
        async def work(state):
            forks = await own().fork(3)
            for fork, name in zip(forks, ["db", "cache"]):
                await sh(fork, f"echo 10.1.1.1 {name} >> /etc/hosts; touch {name}")
            await forks[0].stop()
            await own().merge([forks[0], forks[2]])
            answer.append(await refusal(own().merge([forks[1]])))
            answer.append(await sh(own(), "echo * $(grep 10.1.1.1 /etc/hosts)"))
        run(work)"""
    refused, *rest = in_lab(cluster, INSPECT, HELPERS, REFUSAL, program)
    promise(rest == ["db 10.1.1.1 db", None] and "/etc/hosts" in refused, (refused, rest))


def test_an_unsaved_place_is_lost_only_with_consent(cluster: Cluster) -> None:
    program = """
        async def work(state):
            clean, dirty = await own().fork(2)
            await sh(dirty, "touch /dev/shm/cache")
            answer.append(await refusal(own().merge([dirty])))
            await sh(own(), "touch /dev/shm/cache")
            checkpoint = await own().checkpoint()
            for call in own().merge([clean]), own().fork(1), own().restore(checkpoint):
                answer.append(await refusal(call))
            answer.append(await sh(own(), "ls /dev/shm"))
            answer.append((await own().merge([dirty], drop_processes=True)).applied)
        run(work)"""
    *refusals, kept, applied, error = in_lab(cluster, INSPECT, HELPERS, REFUSAL, program)
    promise(all("/dev/shm" in str(it) for it in refusals) and len(refusals) == 4, refusals)
    promise((kept, applied, error) == ("cache", True, None), (kept, applied, error))


def test_a_forks_process_is_dropped_only_with_consent(cluster: Cluster) -> None:
    program = """
        async def work(state):
            (fork,) = await own().fork(1)
            await sh(fork, "tail -f /etc/passwd > /dev/null 2>&1 & until pidof tail; do :; done")
            for source in fork, await fork.checkpoint():
                answer.append(await refusal(own().merge([source])))
            answer.append((await own().merge([fork], drop_processes=True)).applied)
        run(work)"""
    live, saved, *rest = in_lab(cluster, INSPECT, HELPERS, REFUSAL, program)
    promise("'tail'" in str(live) and live == saved and rest == [True, None], (live, saved, rest))


def test_a_fork_whose_container_was_killed_disturbs_its_trial(cluster: Cluster) -> None:
    program = """
        import contextlib, os, pathlib, re
        async def work(state):
            (fork,) = await own().fork(1)
            namespace = await sh(fork, "readlink /proc/self/ns/pid")
            assert namespace != os.readlink("/proc/self/ns/pid")
            await sh(fork, "sleep 999 > /dev/null 2>&1 &")
            for process in pathlib.Path("/proc").glob("[0-9]*"):
                with contextlib.suppress(OSError):
                    ids = re.search("NSpid:(.*)", (process / "status").read_text())[1].split()
                    if ids[-1] == "1" and os.readlink(process / "ns/pid") == namespace:
                        os.kill(int(process.name), 9)
            while not (await fork.workspace.services(defer=True)).interrupted:
                await asyncio.sleep(0.05)
        run(work)"""
    (error,) = in_lab(cluster, INSPECT, HELPERS, program)
    promise("killed" in str(error), error)


@pytest.mark.parametrize("change", ["touch agents", "echo more >> own/file", "rm own/file"])
@pytest.mark.parametrize("place", ["/dev/shm", "/dev"])
def test_an_agents_write_is_not_taken_for_its_entrypoints(
    cluster: Cluster, place: str, change: str
) -> None:
    start = f'mkdir {place}/own; echo first > {place}/own/file; exec "$@"'
    cluster.image("", "--name=started", Entrypoint=["sh", "-c", start, "sh"])
    Path("compose.yaml").write_text(SERVICE.replace("task", "started"))
    program = f"""
        async def work(state):
            await sh(own(), "touch {place}/own/passing; rm {place}/own/passing")
            (fork,) = await own().fork(1, entrypoint=True)
            await sh(fork, "cd {place}; {change}")
            answer.append(await refusal(own().merge([fork], entrypoint=True)))
            answer.append(await refusal(fork.fork(1, entrypoint=True)))
        run(work)"""
    *refusals, error = in_lab(cluster, INSPECT, HELPERS, REFUSAL, program)
    promise([*(place in str(it) for it in refusals), error] == [True, True, None], error)
