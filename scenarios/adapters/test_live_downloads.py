"""A directory is downloaded from its live mount, or else with a save that is not charged."""

from pathlib import Path

import pytest

from adapters.test_harbor_scores import TASK, add_task, agent
from harness import Cluster, promise, sh
from harness.labs import harbor_trial, reward_of

# Its directories span pages, and `a/b`, `a-b` and `a.b` are in another order as strings.
TREE = """mkdir -p out/a/b out/a-b out/a.b out/empty; cd out
for n in $(seq 1200); do echo $n > a/$n; echo $n > a/b/$n; done
seq 300000 > a-b/large; ln a-b/large z; ln a/7 a.b/7; ln -s ../z a.b/link; : > $(printf 'odd\\377')
for n in $(seq 20); do seq $n 10000 > a.b/text$n; done
chmod 750 z a/7 empty; touch -d @77 z a/7 empty"""
DESCRIBE = "find . -type f -printf '%p %n %m\\n' | sort; stat -c '%a %Y' z a/7 empty"


def after_first_part(statement: str) -> str:
    """Lines of an agent that run `statement` once, in the middle of the next large download."""
    return f"""import forklog._transfers
        download = forklog._transfers.download
        async def interrupted(servers, query, offset, write):
            async def write_and_change(part):
                await write(part)
                if part and forklog._transfers.download is interrupted:
                    forklog._transfers.download = download
                    {statement}
            await download(servers, query, offset, write_and_change)
        forklog._transfers.download = interrupted"""


def test_a_live_directory_comes_whole_with_no_save(cluster: Cluster) -> None:
    add_task(cluster, "test -e /tmp/done")
    body = f"""
        await environment.exec({TREE!r})
        environment.workspace.sync = None
        try:
            await environment.download_dir("/work/out", "copy")
        finally:
            del environment.workspace.sync
        await environment.exec("touch /tmp/done")"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    promise(reward_of(trial) == 1, trial["exception_info"])
    sh(f"umask 022; {TREE}; diff -r --no-dereference . ../copy", Path())
    promise(sh(DESCRIBE, Path("out")) == sh(DESCRIBE, Path("copy")))


@pytest.mark.parametrize(
    "change",
    [
        # The size and the time stay as they were, as they do after a write to a mapped page.
        "for f in a b; do echo 2 | dd of=$f conv=notrunc; touch -d @1 $f; done",
        "rm a; echo 2 | dd of=b conv=notrunc; touch -d @1 . b",
        "echo 2 > c; echo 2 | dd of=b conv=notrunc; touch -d @1 . b",
    ],
    ids=["overwritten", "removed", "added"],
)
def test_a_directory_that_changes_comes_as_it_was_at_one_moment(
    cluster: Cluster, change: str
) -> None:
    add_task(cluster, "true")
    # The change comes when the small file has been sent, and most of the large one has not.
    before = "mkdir data; cd data; seq 9 > a; seq 4999999 > b; touch -d @1 . a b"
    body = f"""
        await environment.exec({before!r}, cwd="/work")
        {after_first_part(f'await environment.exec({change!r}, cwd="/work/data")')}
        await environment.download_dir("/work/data", "copy")"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    assert not trial["exception_info"], trial
    sh(f"{before}; {change}; diff -r . ../copy", Path())


@pytest.mark.usefixtures("ahead_of_others")
def test_the_save_for_a_large_directory_is_not_the_agents_time(cluster: Cluster) -> None:
    add_task(cluster, "test -e /tmp/done")
    body = """
        await environment.exec("truncate -s 100M /work/holes")
        sync = environment.workspace.sync
        async def slow_sync():
            del environment.workspace.sync
            await asyncio.sleep(10)
            return await sync()
        environment.workspace.sync = slow_sync
        await environment.download_dir("/work", "copy")
        await environment.exec("touch /tmp/done")"""
    trial = harbor_trial(cluster, f"{TASK}[agent]\ntimeout_sec = 8\n", "", agent(body))
    promise(reward_of(trial) == 1, trial["exception_info"])
    promise(Path("copy/holes").stat().st_size == 100 << 20)


def test_a_link_that_appears_during_a_download_is_not_followed(cluster: Cluster) -> None:
    add_task(cluster, "true", "mkdir -m 700 secrets; seq 99999 > secrets/file")
    swap = 'await environment.exec("rm -r /work/large /work/part; ln -s /secrets /work/part")'
    body = f"""
        await environment.exec("cd /work; seq 4999999 > large; mkdir part; seq 88888 > part/file")
        {after_first_part(swap)}
        await environment.download_dir("/work", "copy")"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    assert not trial["exception_info"], trial
    promise(not list(Path("copy").iterdir()))
