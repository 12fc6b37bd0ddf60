"""The command line: `python3 -m checker.exec_twin --help`."""

import argparse
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from random import Random

from ..local_cluster import Cluster, program
from . import image
from .catalogue import CATALOGUE, LIMITS
from .command import Command, Result, contrast
from .differences import LISTED
from .generated import generate
from .ours import Ours
from .plain import Plain

SHARES = 4
"""This many seeds in a row run the whole catalogue between them."""
_SHOWN_OF_A_KIND = 2
_PLANTED = ("shared memory runs out", "root's capabilities")
"""The commands that must each catch the planted fault."""


@dataclass(frozen=True)
class Job:
    seed: int
    generated: int
    only: str
    runtime: Path
    cluster: Cluster
    bases: list[str]
    root: Path
    flags: list[str]


def _commands(job: Job) -> list[Command]:
    random = Random(job.seed)
    commands = CATALOGUE[job.seed % SHARES :: SHARES]
    commands += [generate(random) for _ in range(job.generated)]
    random.shuffle(commands)
    return [command for command in commands if job.only in command.name]


def _judge(command: Command, expected: Result, found: Result) -> tuple[str, list[str]]:
    """What to count the command as, and how its results differ if they may not."""
    if not command.starts:
        expected, found = Result(expected.outcome), Result(found.outcome)
    if expected == found:
        return "commands that agree", []
    if (listed := LISTED.get(command.name)) and listed.result == found:
        return "commands that differ as the manual says", []
    return f"DIFFERS: {command.name}", contrast(expected, found)


def _play(job: Job) -> Counter[str]:
    counts, which = Counter(seeds=1), job.seed % len(image.SETTINGS)

    def tell(what: str, lines: list[str]) -> None:
        print(f"\nseed {job.seed}, {job.runtime}: {what[:1500]}", *lines, sep="\n  ", flush=True)

    with ExitStack() as stack:
        bundle = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=job.root.parent)))
        subprocess.run(["cp", "-a", job.root, bundle / "root"], check=True)
        plain = stack.enter_context(closing(Plain(job.runtime, bundle, image.SETTINGS[which])))
        plain.start(LIMITS)
        ours = Ours(job.cluster, job.bases[which], LIMITS, Random(job.seed), *job.flags)
        stack.callback(ours.close)
        beside = stack.enter_context(ThreadPoolExecutor(1))
        for command in _commands(job):
            running = beside.submit(ours.run, command)
            expected = plain.run(command)
            kind, lines = _judge(command, expected, running.result())
            counts.update({kind: 1, "bytes of output": len(expected.stdout + expected.stderr)})
            if lines and counts[kind] <= _SHOWN_OF_A_KIND:
                tell(f"{command.name}: {command}", lines)
        ours.export(bundle / "saved")
        left, saved = image.describe(plain.root), image.describe(bundle / "saved")
    counts["paths compared"] += len(left)
    if paths := sorted(path for path in {*left, *saved} if left.get(path) != saved.get(path)):
        counts["DIFFERS: the files"] += 1
        lines = [f"{path!r}: Docker {left.get(path)}; forklog {saved.get(path)}" for path in paths]
        tell(f"{len(paths)} paths differ", lines[:8])
    return counts


def _with_fault(runtime: Path, home: Path) -> Path:
    words = [sys.executable, "-I", str(Path(__file__).with_name("planted.py")), str(runtime)]
    wrapper = home / runtime.name
    wrapper.write_text(f'#!/bin/sh\nexec {shlex.join(words)} "$@"\n')
    wrapper.chmod(0o755)
    return wrapper


def _compare(options: argparse.Namespace, runtime: Path, root: Path, layer: bytes) -> Counter[str]:
    with tempfile.TemporaryDirectory(dir=root.parent) as directory:
        home = Path(directory)
        cluster = Cluster(options.forklog, home / "cluster")
        try:
            given = _with_fault(runtime, home) if options.plant_fault else runtime
            processes = f"--host-arg=--container-processes={LIMITS.processes}"
            cluster.up("--servers=1", "--hosts=1", f"--runtime={given}", processes)
            bases = []
            for settings in image.SETTINGS:
                image.write_layout(home / "layout", layer, settings)
                bases.append(cluster.call("import", "--oci", home / "layout")["base"])
                shutil.rmtree(home / "layout")
            jobs = [
                Job(
                    seed,
                    options.generated,
                    options.only,
                    runtime,
                    cluster,
                    bases,
                    root,
                    options.create_arg,
                )
                for seed in range(options.first, options.first + options.seeds)
            ]
            with ProcessPoolExecutor(options.jobs) as workers:
                return sum(workers.map(_play, jobs), Counter[str]())
        finally:
            cluster.down()


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m checker.exec_twin")
    parser.add_argument("--forklog", type=lambda name: str(program(name)), default="forklog")
    parser.add_argument(
        "--runtime", type=program, action="append", help="a runc to play every seed with"
    )
    parser.add_argument(
        "--debian",
        type=Path,
        default="/opt/forklog-labs/debian.tar",
        help="a root file system, as scripts/install-labs makes it",
    )
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=SHARES)
    parser.add_argument("--generated", type=int, default=50, help="made-up commands in each seed")
    parser.add_argument("--only", default="", help="run just the commands whose name has this")
    parser.add_argument(
        "--create-arg", action="append", default=[], help="a word for `create`, such as --sealed"
    )
    parser.add_argument("--jobs", type=int, default=4, help="seeds at once")
    parser.add_argument(
        "--plant-fault",
        action="store_true",
        help="give forklog a runtime that spoils its containers, and pass only if that shows",
    )
    return parser


def main() -> None:
    options = _parser().parse_args()
    os.umask(0o022)
    # The cluster and the containers are then taken down, as they are after Ctrl-C.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    passed = True
    with tempfile.TemporaryDirectory(prefix="exec-twin-") as home:
        root = Path(home, "root")
        layer = image.prepare(options.debian, root)
        for runtime in options.runtime or [program("runc")]:
            counts = _compare(options, runtime, root, layer)
            print(f"\n{subprocess.check_output([runtime, '--version'], text=True).splitlines()[0]}")
            for name, count in sorted(counts.items()):
                print(f"{count:12} {name}")
            if options.plant_fault:
                passed &= all(counts[f"DIFFERS: {name}"] for name in _PLANTED)
            else:
                passed &= counts["commands that agree"] > 0
                passed &= not any(name.startswith("DIFFERS") for name in counts)
    print("passed" if passed else "FAILED")
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
