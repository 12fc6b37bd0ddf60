"""Records Python's workspaces under drains, while a proxy delays, repeats or mutes each `roll-back`.

    FORKLOG_BIN=target/release/forklog .venv/bin/python journal/experiments/late_moves_record.py SEED SECONDS

The client gives up after 2 s, so many moves get no answer and commit later. No host fails, so no
workspace may be lost. The hosts are nearly full, so that some moves find no room.
"""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random
from threading import Timer

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(REPOSITORY / it) for it in ("scenarios", ".", "python/tests")]

import forklog  # noqa: E402
from harness import Cluster, Scene  # noqa: E402
from harness.proxies import Reply, Request  # noqa: E402

SEED, SECONDS, TRAINERS = sys.argv[1], float(sys.argv[2]), 7
counts, weather = Counter[str](), Random(SEED)


def hold(promise: str, is_kept: bool, *why: object) -> bool:
    counts[f"{'kept' if is_kept else 'BROKEN'}: {promise}"] += 1
    if not is_kept:
        print("BROKEN", promise, repr(why)[:900], flush=True)
    return is_kept


def meddle(request: Request) -> Reply | None:
    def deliver() -> None:
        with suppress(OSError):
            counts[f"late copy: {request.forward().status}"] += 1

    # Good and bad spells alternate, since one copy that gets through would answer the move.
    if (
        request.path != "/v1/roll-back"
        or time.monotonic() % 9 > 6
        or time.monotonic() > end
    ):
        return None
    counts["fault: a copy held back"] += 1
    chance = weather.random()
    if chance < 0.25:
        timer = Timer(weather.choice([0, 2, 4, 7, 12]), deliver)
        timer.daemon = True
        timer.start()
    return Reply(503)


def train(cluster: Cluster, url: str, session: str, number: int) -> None:
    random, sure = Random(f"{SEED} {number}"), list[str]()
    with cluster.client(url, token=cluster.admin_token) as client:
        workspace = client.resume(session, carry_on=number % 2 == 1)
        workspace.exec("touch", "log")
        client._inner._servers.timeout = 2
        doubtful, has_process, is_known = set[str](), False, True
        while time.monotonic() < end:
            time.sleep(random.choice([0, 0, 0.3, 2]))
            name, is_to_have = random.randbytes(4).hex(), random.random() < 0.1
            script = f"echo {name} >> log; sleep {random.choice([0, 0.4])}; cat log; pidof tail"
            script += (
                "; status=$?; killall -q tail; while pidof tail; do :; done > /dev/null"
            )
            if is_to_have:
                script += "; tail -f log > /dev/null 2>&1 & until pidof tail; do :; done > /dev/null"
            counts["call: exec"] += 1
            try:
                done = workspace.exec("sh", "-c", f"{script}; exit $status")
            except forklog.Unavailable:
                counts["failed: unavailable"] += 1
                doubtful.add(name)
                is_known = False
                continue
            except forklog.ForklogError as error:
                hold("no workspace is lost", False, error, workspace.moves[-2:])
                return
            sure.append(name)
            seen = [it for it in done.stdout.decode().split() if len(it) == 8]
            is_whole = [it for it in seen if it not in doubtful] == sure
            hold(
                "every turn is there, once",
                is_whole and len(set(seen)) == len(seen),
                seen[-5:],
            )
            if has_process and is_known:
                hold("no process is lost in silence", done.returncode == 0, done)
            has_process, is_known = is_to_have, True
        client._inner._servers.timeout = 60
        hold("no workspace is lost", workspace.exec("true").returncode == 0)
        counts["moves"] += len(workspace.moves)


with Scene() as scene, ThreadPoolExecutor(TRAINERS) as pool:
    os.chdir(scene.directory)
    cluster = scene.up("--runtime=runc", "--host-arg=--capacity=3", hosts=3)
    proxy, image, end = (
        scene.proxy(cluster.url),
        cluster.image(),
        time.monotonic() + SECONDS,
    )
    proxy.rule = meddle
    trainers = [
        pool.submit(train, cluster, proxy.url, cluster.create(image, "--sealed"), it)
        for it in range(TRAINERS)
    ]
    while not time.sleep(2) and time.monotonic() < end:
        cluster.call(
            "cluster", "drain", host := f"host-{weather.randrange(3)}", "--deadline=1h"
        )
        time.sleep(weather.choice([2, 5, 9]))
        cluster.call("cluster", "drain", host, "--undo")
        counts["fault: drain"] += 1
    for trainer in trainers:
        trainer.result()
for event, count in sorted(counts.items()):
    print(f"{count:7} {event}")
sys.exit(any(it.startswith("BROKEN") for it in counts))
