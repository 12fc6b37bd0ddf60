"""The command line: `python3 -m checker.tools_twin --help`.

Each case of `cases.sh` takes a step in a new session, in its fork, in that one's fork, and after a
pause. The reference takes each in a new container, over the layers that the earlier ones have left,
as after `docker commit`. Both must succeed, and print the same.
"""

import argparse
import difflib
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import cycle
from pathlib import Path

import forklog

from ..client import HUNG_SECONDS
from ..exec_twin.command import Command, Result, exited
from ..exec_twin.docker_spec import Limits
from ..exec_twin.image import Settings, write_layout
from ..exec_twin.plain import Plain
from ..local_cluster import HOSTS, Cluster, program

_CASES = Path(__file__).with_name("cases.sh").read_text()
_PACKAGES = """acl attr cargo default-jdk-headless gcc git golang-go libc6-dev libcap2-bin make npm
    postgresql python3-venv rsync sqlite3"""
_LIMITS = Limits(cpus=2, memory_bytes=2 << 30, processes=1000)
_STEPS = range(1, 5)
_OPTIONS = "index=off,redirect_dir=on,xino=on"
"""Docker gives the first, and the kernel decides the others. Without them `git mv` of an inherited
directory fails, and so does `du -x` if the layers are on two disks."""


def _make_root(root: Path) -> None:
    unneeded = [f"--dpkgopt=path-exclude=/usr/share/{it}/*" for it in ("doc", "locale")]
    packages = f"--include={','.join(_PACKAGES.split())}"
    words = ["mmdebstrap", "--quiet", "--variant=essential", packages, *unneeded, "bookworm"]
    subprocess.run([*words, root], check=True)


def _command(case: str, step: int) -> Command:
    script = f"{_CASES}\nSTEP={step}; play {case} 2>&1"
    return Command(case, ("bash", "-euo", "pipefail", "-c", script))


def _plain(options: argparse.Namespace, home: Path, case: str) -> Iterator[Result]:
    layers = [options.root]
    for step in _STEPS:
        bundle = home / f"{case}-{step}"
        for name in ("root", "upper", "work"):
            (bundle / name).mkdir(parents=True)
        lower = ":".join(map(str, layers))
        settings = f"lowerdir={lower},upperdir={bundle}/upper,workdir={bundle}/work,{_OPTIONS}"
        subprocess.run(["mount", "-t", "overlay", "-o", settings, "o", bundle / "root"], check=True)
        try:
            with closing(Plain(options.runtime, bundle, Settings())) as plain:
                plain.start(_LIMITS)
                result = plain.run(_command(case, step))
        finally:
            subprocess.run(["umount", "--lazy", bundle / "root"], check=True)
        layers.insert(0, bundle / "upper")
        yield result


def _ours(cluster: Cluster, base: str, case: str) -> Iterator[Result]:
    limits = [f"--cpus={_LIMITS.cpus}", f"--memory={_LIMITS.memory_bytes}", "--network=none"]
    session = cluster.call("create", base, "--sealed", "--file-system=overlay", *limits)["session"]
    for step, host in zip(_STEPS, cycle(HOSTS)):
        lease = cluster.call("resume", session, f"--host={host}")["lease"]
        with closing(forklog.Client(cluster=cluster.directory, timeout=HUNG_SECONDS)) as sdk:
            done = sdk.exec(lease, *_command(case, step).words)
        if step < _STEPS[-2]:
            session = cluster.call("fork", session)["children"][0]
        cluster.call("pause", lease)
        yield Result(exited(done.returncode), done.stdout, done.stderr)


def _agree(case: str, plain: Iterator[Result], ours: Iterator[Result]) -> bool:
    for step, *results in zip(_STEPS, plain, ours, strict=True):
        expected, found = (f"{it.stdout.decode()}{it.outcome}".splitlines() for it in results)
        if expected != found or expected[-1] != exited(0):
            lines = difflib.unified_diff(expected, found, "Docker", "forklog", lineterm="")
            print(f"DIFFERS  {case}, step {step}", *list(lines)[:40] or found[-20:], sep="\n  ")
            return False
    print(f"same     {case}", flush=True)
    return True


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m checker.tools_twin")
    parser.add_argument("cases", nargs="*", help="the default is all")
    parser.add_argument("--forklog", type=lambda name: str(program(name)), default="forklog")
    parser.add_argument("--runtime", type=program, default="runc")
    parser.add_argument(
        "--root",
        type=lambda path: Path(path).resolve(),
        default="target/tools-root",
        help="a Debian system with the tools, of 2 GB; it is made if it is not there",
    )
    parser.add_argument("--jobs", type=int, default=3, help="cases at once")
    return parser


def main() -> None:
    options = _parser().parse_args()
    os.umask(0o022)
    # The cluster and the containers are then taken down, as they are after Ctrl-C.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cases = options.cases or re.findall(r"^(\w+)_go_on\(\)", _CASES, re.MULTILINE)
    if not options.root.exists():
        _make_root(options.root)
    with tempfile.TemporaryDirectory(prefix="tools-twin-") as directory:
        home = Path(directory)
        cluster = Cluster(options.forklog, home / "cluster")
        try:
            cluster.up("--servers=1", f"--hosts={len(HOSTS)}", f"--runtime={options.runtime}")
            with tempfile.TemporaryDirectory() as layout:
                pack = ["tar", "-c", "--numeric-owner", "--xattrs", "-C", str(options.root), "."]
                write_layout(Path(layout), subprocess.check_output(pack), Settings())
                base = cluster.call("import", "--oci", layout)["base"]

            def agree(case: str) -> bool:
                return _agree(case, _plain(options, home, case), _ours(cluster, base, case))

            with ThreadPoolExecutor(options.jobs) as pool:
                passed = sum(pool.map(agree, cases))
        finally:
            cluster.down()
    print(f"{passed} passed, {len(cases) - passed} failed")
    sys.exit(0 if passed == len(cases) else 1)


if __name__ == "__main__":
    main()
