"""A trial forks, restores its best fork, and is scored on that."""

import shutil
from pathlib import Path

import pytest

from adapters.test_harbor_scores import agent
from harness import Cluster, promise, sh
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of, verifier, with_programs

EXAMPLE = Path(__file__).parents[2] / "python/examples/tree_search.py"
TASK = """[environment]
docker_image = "task"
network_mode = "no-network"
workdir = "/app"
env = {PGUSER = "ann", PGDATABASE = "postgres", PGHOST = "localhost"}
"""
SERVICE = "services:\n default:\n  image: task\n  command: sleep infinity\n  network_mode: none\n"
POSTGRES = """cp -r --parents /usr/share/postgresql/*/{*.*,extension/plpgsql*,t*} .
cp /usr/lib/postgresql/*/lib/{plpgsql,dict_snowball}.so lib
mkdir app; echo 'SELECT * FROM events WHERE c11 = 1 UNION ALL
    SELECT * FROM events WHERE c5 = 2' > app/query.sql"""
COLUMNS = ", ".join(f"n AS c{number}" for number in range(16))
SERVER = f"""set -e; export PGDATA=/tmp/data; rm -f $PGDATA/postmaster.pid
[ -d $PGDATA ] || su ann -c 'initdb --no-sync'
su ann -c 'pg_ctl -t 600 -o --unix-socket-directories= start'
psql -c 'CREATE TABLE IF NOT EXISTS events AS SELECT {COLUMNS} FROM generate_series(1, 9999) n'
psql -c 'ANALYZE events'; touch /dev/shm/ready; exec "$@" """
HEALTH = {"Test": ["CMD", "test", "-e", "/dev/shm/ready"], "Retries": 20}
HELPERS = """
import asyncio, dataclasses, forklog
answer = []
def own():
    return sandbox().as_type(forklog.inspect_ai.ForklogSandbox)
async def sh(box, script):
    return (await box.exec(["sh", "-c", script])).stdout.strip()
def run(work):
    (sample,) = evaluate("compose.yaml", work).samples
    answer.append(sample.error and sample.error.message)
"""


@pytest.mark.heavy
def test_the_example_is_scored_on_its_winner(cluster: Cluster) -> None:
    programs = with_programs("bash", "tar", "initdb", "pg_ctl", "postgres", "psql")
    script = f"PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -1):$PATH\n{programs}{POSTGRES}"
    cluster.image(script, "--name=task", Entrypoint=["sh", "-c", SERVER, "sh"], Healthcheck=HEALTH)
    indexes = "SELECT indexname FROM pg_indexes WHERE tablename = 'events' ORDER BY 1"
    check = verifier(f'[ "$(echo $(psql -Atc "{indexes}"))" = "events_c11_idx events_c5_idx" ]')
    sh(f"mkdir task; cd task; {check}", Path())
    shutil.copy(EXAMPLE, ".")
    trial = harbor_trial(cluster, TASK, "", "tree_search:TreeSearch")
    promise(trial["reward_valid"] and reward_of(trial) == 1, trial["exception_info"])
    promise(not cluster.call("list")["sessions"])


def test_forks_are_apart_and_their_checkpoints_outlast_them(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    Path("compose.yaml").write_text(f"{SERVICE}  working_dir: /work\n  environment: [WORD=hi]\n")
    program = """
        async def work(state):
            await sh(own(), "echo start > file")
            answer.append((await own().checkpoint()).processes)
            await sh(own(), "sleep 999 > /dev/null 2>&1 &")
            start = await own().checkpoint()
            one, other = await own().fork(2, drop_processes=True)
            await sh(one, "echo $WORD > file")
            best = await one.checkpoint()
            await one.stop()
            answer.extend([start.processes, best.processes, await sh(other, "cat file")])
            for checkpoint in (best, start):
                await own().restore(checkpoint, drop_processes=True)
                answer.append(await sh(own(), "cat file"))
        run(work)"""
    promise(in_lab(cluster, INSPECT, HELPERS, program) == [0, 1, 0, "start", "hi", "start", None])


def test_the_searchs_own_mistakes_take_no_score_away(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    entrypoint = '  entrypoint: [sh, -c, "test ! -e /broken && exec sleep 999"]\n'
    Path("compose.yaml").write_text(SERVICE + entrypoint)
    program = """
        async def fail(call):
            try:
                await call
            except Exception as error:
                answer.append(type(error).__name__)
        async def work(state):
            await sh(own(), "touch /broken")
            await fail(own().fork(1))
            await fail(own().fork(0, entrypoint=False))
            await fail(own().restore(dataclasses.replace(await own().checkpoint(), at=None)))
            await fail(own().fork(1, entrypoint=True))
            (fork,) = await own().fork(1, entrypoint=False)
            running = asyncio.create_task(sh(fork, "touch /begun; sleep 999"))
            await sh(fork, "until [ -e /begun ]; do sleep 0.1; done")
            await fork.stop()
            await fail(running)
            await fail(sh(fork, "true"))
        run(work)"""
    answer = in_lab(cluster, INSPECT, HELPERS, program)
    promise(answer == [*["Invalid"] * 4, "Ended", "Ended", None], answer)
    promise(not cluster.call("list")["sessions"])


def test_the_agents_processes_are_dropped_only_if_it_says_so(cluster: Cluster) -> None:
    entrypoint = ["sh", "-c", 'sleep 999 & exec "$@"', "sh"]
    cluster.image(with_programs("bash", "tar"), "--name=task", Entrypoint=entrypoint)
    sh(f"mkdir task; cd task; {verifier('test -e /restored')}", Path())
    body = """
        from forklog import Invalid
        async def is_refused(call):
            try:
                await call
            except Invalid as refusal:
                assert "'tail'" in str(refusal) and "sleep" not in str(refusal), refusal
                return True
        idle = await environment.checkpoint()
        assert not await is_refused(environment.fork(1, entrypoint=True))
        await environment.exec("tail -f /dev/null > /dev/null 2>&1 & until pidof tail; do :; done")
        busy = await environment.checkpoint()
        assert await is_refused(environment.fork(1, entrypoint=True))
        assert await is_refused(environment.restore(idle, entrypoint=True))
        assert (await environment.exec("pidof tail")).return_code == 0
        await environment.restore(idle, entrypoint=True, drop_processes=True)
        assert await is_refused(environment.restore(busy, entrypoint=True))
        await environment.restore(busy, entrypoint=True, drop_processes=True)
        await environment.exec("touch /restored")"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    promise(trial["reward_valid"] and reward_of(trial) == 1, trial["exception_info"])


def test_a_fork_of_a_broken_system_takes_no_score_away(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    Path("compose.yaml").write_text(SERVICE)
    program = """
        async def work(state):
            await sh(own(), "mv /etc /moved; touch /etc")
            (fork,) = await own().fork(1)
            answer.append((await fork.exec(["true"])).returncode)
        run(work)"""
    answer = in_lab(cluster, INSPECT, HELPERS, program)
    promise(answer == [126, None], answer)


def test_a_cancelled_fork_leaves_no_session(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    Path("compose.yaml").write_text(SERVICE)
    program = """
        spawn = forklog.AsyncClient.spawn
        async def work(state):
            async def cancel_before_the_answer(*arguments, **options):
                forks = await spawn(*arguments, **options)
                forking.cancel()
                await asyncio.sleep(0.1)
                return forks
            forklog.AsyncClient.spawn = cancel_before_the_answer
            forking = asyncio.create_task(own().fork(3))
            await asyncio.wait([forking])
            async with forklog.AsyncClient() as client:
                answer.extend([forking.cancelled(), len([it async for it in client.sessions()])])
        run(work)"""
    promise(in_lab(cluster, INSPECT, HELPERS, program) == [True, 1, None])


def test_a_fork_that_is_lost_takes_the_score_away(cluster: Cluster) -> None:
    """It might have been the winner, so the search's result would be forklog's doing."""
    cluster.image("", "--name=task")
    Path("compose.yaml").write_text(SERVICE)
    program = """
        async def work(state):
            (fork,) = await own().fork(1)
            try:
                async with forklog.AsyncClient() as client:
                    await client.delete(fork.workspace.session, force=True)
                await asyncio.gather(sh(fork, "true"), return_exceptions=True)
            finally:
                answer.append(type(own()._session.disturbance.failure).__name__)
        run(work)"""
    raised, error = in_lab(cluster, INSPECT, HELPERS, program)
    promise(raised in ("Fenced", "NotFound") and error, (raised, error))
