"""The command line: `python3 -m checker --help`."""

import argparse
import os
import shutil
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from multiprocessing import Process
from pathlib import Path
from random import Random
from typing import Protocol

from . import churn_run, moves_run, sealed_run, soak
from .bases import Bases
from .checks import UNDER_OUTAGES
from .client import Client, Refused, fresh_key
from .commands import Commands
from .crowd import Crowd
from .faults import Faults
from .files import UMASK
from .history import History
from .lapsing import Lapsing
from .late_copies import LateCopies
from .lifetimes import Lifetimes
from .likeness import Likeness, odd_host
from .merge_races import MergeRaces
from .name_races import NameRaces
from .network import EVERYWHERE, Network, runc_in_roots_group
from .outages import Outages
from .partitions import Partitions
from .racing import Racing
from .record import Broken, Recorder, load
from .registry import Registry
from .remote import Remote
from .report import report
from .sessions import Sessions
from .siblings import Siblings
from .teams import Teams
from .time_limits import TimeLimits
from .upgrades import Upgrades
from .versions import Versions
from .workload import Worker, audit, repeat, spread

Options = argparse.Namespace
Part = Callable[[Sessions, Random], None]
"""All that one worker does."""


class Scene(Protocol):
    def play(self) -> None: ...


def _client(options: Options, name: str) -> Client:
    return Client(options.forklog, Recorder(options.out / "records", name, options.clock))


def _perform(options: Options, host: str, name: str, part: Part) -> None:
    client = _client(options, f"{host}-{name}")
    try:
        part(Sessions(client, options.run, host), Random(f"{options.seed} {host} {name}"))
    except Exception:
        client.recorder.add(Broken(f"a worker failed: {traceback.format_exc()}"))
        raise


def _start(options: Options, host: str, name: str, part: Part) -> Process:
    """Each is a process, since a call into a frozen mount can stop all of a process's threads."""
    worker = Process(target=_perform, args=(options, host, name, part), daemon=True)
    worker.start()
    return worker


def _repeating(options: Options, scene: Callable[[Sessions, Random], Scene], rest: float) -> Part:
    return lambda sessions, random: repeat(scene(sessions, random).play, options.seconds, rest)


def _start_workers(options: Options, hosts: list[str]) -> list[Process]:
    """Races and commands take much CPU, so they rest for longer the more hosts a machine has."""

    def work(sessions: Sessions, random: Random) -> None:
        Worker(sessions, random).run(options.seconds)

    parts: dict[str, Part] = {str(number): work for number in range(options.workers)}
    parts["racing"] = _repeating(options, Racing, options.rest * len(hosts))
    parts["commands"] = _repeating(options, Commands, options.rest * len(hosts))
    parts["siblings"] = _repeating(options, Siblings, 2 * options.rest * len(hosts))
    return [_start(options, host, name, part) for host in hosts for name, part in parts.items()]


def _start_local_workers(
    options: Options, faults: Callable[[Client], Faults], registry: Registry
) -> list[Process]:
    """These need every host to be on this machine. Two of them break a host of their own."""

    def crowd(sessions: Sessions, random: Random) -> Scene:
        return Crowd(sessions, random, options.family)

    def lapsing(sessions: Sessions, random: Random) -> Scene:
        return Lapsing(sessions, random, faults(sessions.client))

    def siblings(sessions: Sessions, random: Random) -> Scene:
        return Siblings(sessions, random, faults(sessions.client))

    def bases(sessions: Sessions, random: Random) -> Scene:
        return Bases(sessions, random, registry)

    own = [f"host-{options.hosts + number}" for number in range(2)]
    return [
        _start(options, "any", "crowd", _repeating(options, crowd, 0)),
        _start(options, own[0], "lapsing", _repeating(options, lapsing, 15)),
        _start(options, own[1], "siblings", _repeating(options, siblings, options.rest)),
        _start(options, "any", "bases", _repeating(options, bases, options.rest)),
        _start(options, "any", "names", _repeating(options, NameRaces, options.rest)),
        _start(options, "any", "late", _repeating(options, LateCopies, options.rest)),
        _start(options, "any", "merges", _repeating(options, MergeRaces, options.rest)),
        _start(options, "any", "remote", _repeating(options, Remote, options.rest)),
        _start(options, "any", "time-limits", _repeating(options, TimeLimits, options.rest)),
        _start(options, "any", "lifetimes", _repeating(options, Lifetimes, options.rest)),
        _start(options, "any", "teams", _repeating(options, Teams, 5 * options.rest)),
    ]


def _all_finish(workers: list[Process]) -> bool:
    for worker in workers:
        worker.join()
    return all(worker.exitcode == 0 for worker in workers)


@contextmanager
def _cluster(options: Options, client: Client, *flags: str) -> Iterator[None]:
    flags += (f"--servers={options.servers}", "--server-arg=--gc-delay=1s")
    try:
        up = client.attempt("cluster", "up", *flags, *options.up_arg, timeout=120)
        if up.exit != 0:
            sys.exit(f"the cluster did not start: {up.answer}")
        yield
    finally:
        client.attempt("cluster", "down", timeout=60)


def _under_faults(options: Options, client: Client, cluster: Path, servers: list[str]) -> bool:
    every_host = [f"host-{number}" for number in range(options.hosts + 2)]
    hosts = every_host[: options.hosts]
    lasting = [hosts[-1], servers[-1]] if options.soak else []

    def faults_of(client: Client) -> Faults:
        return Faults(client, cluster, options.seed, hosts, servers, lasting)

    faults, flags = faults_of(client), soak.NODE_FLAGS if options.soak else ()
    registry = Registry()
    words = (f"--hosts={len(every_host)}", f"--allow-registry=http://{registry.address}", *flags)
    with _cluster(options, client, "--runtime=runc", *words):
        workers = _start_workers(options, hosts) + _start_local_workers(
            options, faults_of, registry
        )
        with soak.sampling(client, cluster, options.seconds) if options.soak else nullcontext():
            faults.inject(options.seconds, options.overload)
        finished = _all_finish(workers)
        # What is read from here on can only have come from the store.
        faults.running(["store", *servers, *every_host])
        for node in (*servers, *every_host):
            faults.restart(node, "--wipe")
        audit(Sessions(client, options.run, hosts[0]))
        spread(Sessions(client, options.run, hosts[0]))
        # In a short run, a fault can meet every mount that has a term.
        Lifetimes(Sessions(client, options.run, hosts[0]), Random(options.seed)).expire(0)
    return finished


def _under_outages(options: Options, client: Client, cluster: Path, servers: list[str]) -> bool:
    """One director breaks the whole cluster, in one way at a time, while workers use it."""
    upgraded, calm, separable = hosts = [f"host-{number}" for number in range(3)]
    network = Network([*servers, separable])

    def faults_of(client: Client) -> Faults:
        return Faults(client, cluster, options.seed, hosts, servers, [], network)

    def work(sessions: Sessions, random: Random) -> None:
        Worker(sessions, random).run(options.seconds)

    def direct(sessions: Sessions, random: Random) -> None:
        os.setgid(EVERYWHERE)
        faults = faults_of(sessions.client)
        scenes: list[Scene] = [
            Partitions(sessions.on(separable), random, faults, calm),
            Outages(sessions.on(calm), random, faults),
            Upgrades(sessions.on(upgraded), random, faults, calm),
            Likeness(sessions, random),
        ]

        def play_all() -> None:
            # Partitions and outages each take turns between two kinds.
            for scene in random.sample(scenes * 2, 2 * len(scenes)):
                repeat(scene.play, 0, 0)

        repeat(play_all, options.seconds, 0)

    flags = [f"--hosts={len(hosts)}", f"--runtime={runc_in_roots_group(cluster.parent)}"]
    # A host in a group of its own would store the group of the workers' files as a foreign one. The
    # model has no owners, and would miss that such a file differs from its like from another host.
    flags.append(f"--host-arg=--owner={os.getuid()}:{os.getgid()}")
    with _cluster(options, client, *flags), odd_host(client, cluster):
        for node in network.groups:
            faults_of(client).restart(node)
        workers = [_start(options, host, "0", work) for host in hosts] + [
            _start(options, "any", "director", direct),
            _start(options, "any", "remote", _repeating(options, Remote, options.rest)),
            _start(options, calm, "versions", _repeating(options, Versions, options.rest)),
        ]
        finished = _all_finish(workers)
        audit(Sessions(client, options.run, calm))
    return finished


def _sealed(options: Options, client: Client, cluster: Path, servers: list[str]) -> bool:
    with _cluster(options, client, *sealed_run.prepare(options)):
        run = moves_run if options.moves else sealed_run
        run.play(options, client, Faults(client, cluster, options.seed, [], servers, []))
    return True


def _overlays(options: Options, client: Client, cluster: Path, servers: list[str]) -> bool:
    with _cluster(options, client, *churn_run.prepare(options)):
        churn_run.play(options, client, Faults(client, cluster, options.seed, [], servers, []))
    return True


def _run(options: Options) -> bool:
    if options.out.exists() and any(options.out.iterdir()):
        sys.exit(f"{options.out} is not empty")
    for name in [name for name in os.environ if name.startswith("FORKLOG_")]:
        del os.environ[name]
    cluster = options.out.resolve() / "cluster"
    os.environ["FORKLOG_CLUSTER"] = str(cluster)
    servers = [f"server-{number}" for number in range(options.servers)]
    client = _client(options, "faults")
    play, required = _under_faults, tuple[str, ...]()
    if options.outages:
        play, required = _under_outages, UNDER_OUTAGES
    elif options.sealed or options.moves:
        play, required = _sealed, moves_run.REQUIRED if options.moves else sealed_run.REQUIRED
    elif options.overlay:
        play, required = _overlays, churn_run.REQUIRED
    try:
        finished = play(options, client, cluster, servers)
    except Refused as refusal:
        client.recorder.add(Broken(str(refusal)))
        finished = False
    print(f"seed {options.seed}")
    history = History(load([options.out / "records"]))
    if options.plant_open_gate:
        passed = sealed_run.catches_open_gate(history) and finished
    else:
        passed = report(history, required) and finished
    if passed:
        client.attempt("cluster", "down", "--purge", timeout=60)
    else:
        print(f"the cluster's data and logs are kept in {cluster}")
    return passed


def _work(options: Options) -> bool:
    return _all_finish(_start_workers(options, [options.host]))


def _audit(options: Options) -> bool:
    audit(Sessions(_client(options, "audit"), options.run, options.host))
    return True


def _check(options: Options) -> bool:
    return report(History(load(options.directories), complete=not options.incomplete))


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m checker")
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="start a cluster here, break it under load, and check")
    work = commands.add_parser("work", help="load the cluster at FORKLOG_URL, beside one host")
    last = commands.add_parser("audit", help="reread everything, once all `work` has ended")
    check = commands.add_parser("check", help="check the records of `work` and `audit` together")
    for command, action in ((run, _run), (work, _work), (last, _audit), (check, _check)):
        command.set_defaults(action=action)
    for command in (run, work, last):
        command.add_argument("--out", type=Path, required=True, help="a directory for records")
        command.add_argument("--forklog", default="forklog", help="the binary")
        command.add_argument("--run", default="run", help="a label, the same on every machine")
    for command in (run, work):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--seconds", type=float, default=120)
        command.add_argument("--workers", type=int, default=2, help="how many for each host")
        command.add_argument(
            "--rest", type=float, default=3, help="seconds between races, and between commands"
        )
    for command in (work, last):
        command.add_argument("--host", required=True, help="the name of this machine's host")
    run.add_argument("--hosts", type=int, default=3)
    run.add_argument("--servers", type=int, default=2)
    run.add_argument("--up-arg", action="append", default=[], help="a word for `cluster up`")
    run.add_argument("--family", type=int, default=16, help="how many mounts the large family has")
    run.add_argument(
        "--overload",
        action="store_true",
        help="make the store too slow for half of the run, and check that saves pick up again",
    )
    run.add_argument(
        "--outages",
        action="store_true",
        help="in place of the usual faults: partitions, long outages, and takeovers in upgrades",
    )
    run.add_argument(
        "--sealed",
        action="store_true",
        help="in place of the usual work: strike a host as soon as a sealed lease tells of a sync",
    )
    run.add_argument(
        "--moves",
        action="store_true",
        help="in place of the usual work: drain and kill the hosts of workspaces that move",
    )
    run.add_argument(
        "--overlay",
        action="store_true",
        help="in place of the usual work: random calls on overlays, against a plain directory",
    )
    run.add_argument("--file-system", help="with --sealed or --moves: the sessions' data path")
    run.add_argument(
        "--plant-open-gate",
        action="store_true",
        help="with --sealed and a debug build: open the gate, and pass only if that is caught",
    )
    run.add_argument(
        "--soak",
        action="store_true",
        help="keep one host and one server alive, and check that what nodes use levels off",
    )
    check.add_argument("directories", type=Path, nargs="+")
    check.add_argument(
        "--incomplete",
        action="store_true",
        help="some records were lost with their machine: skip what only they could explain",
    )
    return parser


def main() -> None:
    options = _parser().parse_args()
    if "forklog" in options and shutil.which(options.forklog) is None:
        sys.exit(f"{options.forklog} is not a program; name the binary with --forklog")
    os.umask(UMASK)
    options.clock = fresh_key()[:8]
    sys.exit(0 if options.action(options) else 1)


if __name__ == "__main__":
    main()
