"""Upgrades a cluster of an earlier release, and requires that nothing is lost. It needs root."""

import argparse
import shutil
from pathlib import Path
from random import Random

from ..local_cluster import program
from . import load, stores
from .site import Deployed, Local


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m checker.releases", description=__doc__)
    parser.add_argument("--old", type=program, required=True, help="the earlier release")
    parser.add_argument("--forklog", type=program, required=True, help="the new release")
    parser.add_argument("--out", type=Path, required=True, help="a new directory, kept on failure")
    parser.add_argument("--seed", type=int, default=1)
    kind = parser.add_mutually_exclusive_group()
    kind.add_argument("--local", action="store_true", help="use `cluster down` and `cluster up`")
    kind.add_argument("--load", action="store_true", help="keep workers busy through the upgrade")
    args = parser.parse_args()

    args.out.mkdir()
    site = (Local if args.local else Deployed)(args.old, args.forklog, args.out.absolute())
    try:
        site.start()
        if args.load and isinstance(site, Deployed):
            print(dict(load.play(site, Random(args.seed))))
        else:
            print(dict(stores.play(site, Random(args.seed))))
    finally:
        site.stop()
    shutil.rmtree(args.out)


main()
