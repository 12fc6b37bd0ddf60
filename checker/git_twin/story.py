"""One seed: a repository is imported, and worked on across forks, crashes and merges."""

import os
import shlex
import stat
import subprocess
import time
from contextlib import closing
from pathlib import Path

from . import overlays, scripts, steps
from .pair import DIRECTORIES, NOBODY, NOT_UTF_8, Difference, Pair, Seed
from .shell import walk

_CONFIG = """[user]
name = twin
email = twin@example.com
[core]
editor = true
[gc]
auto = 0
[maintenance]
auto = false
[advice]
statusUoption = false
resetQuiet = false
resetNoRefresh = false
[protocol "file"]
allow = always
"""
# Drops the first path from each answer.
_BREAK_HOOK = """real=$(git config core.fsmonitor)
git config core.fsmonitor "($real
) | sed -z 2d #\""""


def play(seed: Seed, directory: Path, episodes: int) -> None:
    """Raises `Difference` at the first. `directory` is empty, and is for the twins."""
    twin = directory / "twin"
    twin.mkdir()
    if seed.as_nobody:
        for path in (directory, twin):
            os.chown(path, NOBODY, NOBODY)
    _make_repository(seed, twin)
    moves = {move: weight for move, weight in _MOVES.items() if _is_possible(seed, move)}
    with closing(Pair(seed, _create(seed, twin), twin)) as pair:
        pair.resume()
        if seed.break_hook:
            pair.shells[1].run(_BREAK_HOOK)
        pair.status()
        for move in seed.random.choices(list(moves), list(moves.values()), k=episodes):
            steps.take(pair, seed.random.randint(4, 16))
            # Git can crash on what a library wrote, and then leaves its lock on both sides.
            pair.run("rm -f .git/index.lock")
            seed.counts[move.__name__.strip("_").replace("_", " ")] += 1
            move(pair)
            if seed.random.random() < 0.3:
                pair.run(scripts.PLUMBING)
        steps.take(pair, 8)
        pair.status()
        pair.compare()
        seed.random.choice((_export, _crash_in_mid_command))(pair)
        pair.pause()


def _create(seed: Seed, twin: Path) -> str:
    if seed.on_overlay:
        with overlays.layout(twin, seed.git) as layout:
            base = seed.call("import", "--oci", layout, "--refresh-git-index")["base"]
        return str(seed.call("create", base, "--sealed", "--file-system=overlay")["session"])
    # With another owner than the mounts have, every entry of the index starts stale.
    owner = [f"--owner={NOBODY}:{NOBODY}"] if seed.as_nobody and seed.random.random() < 0.7 else []
    base = seed.call("import", twin, "--refresh-git-index", *owner)["base"]
    return str(seed.call("create", base)["session"])


def _is_possible(seed: Seed, move: object) -> bool:
    return not seed.on_overlay or move not in (_upgraded_host, _resume_without_the_hook)


def _make_repository(seed: Seed, twin: Path) -> None:
    random = seed.random
    if random.random() < 0.25:
        seed.names += (NOT_UTF_8,)
    hashing = "sha256" if random.random() < 0.1 else "sha1"
    seed.counts[f"{hashing} repositories"] += 1
    lines = [
        f"export FORMAT={hashing}; set -e; git init -q -b main --template= --object-format=$FORMAT",
        f"mkdir .git/info; printf %s {shlex.quote(_CONFIG)} | tee -a .git/config >~/.gitconfig",
        "git config -f .git/outer include.path inner",
        f"mkdir {shlex.join(DIRECTORIES)}",
    ]
    paths = {
        os.path.join(random.choice(("", *DIRECTORIES)), random.choice(seed.names))
        for _ in range(30)
    }
    for path in sorted(paths - set(DIRECTORIES)):
        lines.append(f"echo {shlex.quote(path)} >{shlex.quote(path)}")
    lines.append(f"echo {random.choice(('build/', 'x.o', 'nothing'))} >.gitignore")
    if random.random() < 0.15:
        # Git's bitmaps have 64 entries to a word.
        lines.append("mkdir many; (cd many; seq 1000 1140 | xargs touch)")
    if random.random() < 0.8:
        lines.append("find . -name .git -prune -o -exec touch -d @1500000000 {} +")
    if random.random() < 0.15:
        seed.counts["repositories with a submodule"] += 1
        lines.append(scripts.SUBMODULE)
    lines.append("git add -A; git commit -qm first; git branch other; seq 9 >src/last")
    lines.append("git add src/last; git commit -qm second")
    seed.log += lines
    with closing(seed.shell(twin)) as shell:
        if not (said := shell.run("\n".join(lines))).endswith("exit 0"):
            raise RuntimeError(f"no repository was made: {said}")


def _fork_of(pair: Pair) -> str:
    child: str = pair.seed.call("fork", pair.session)["children"][0]
    return child


def _fork(pair: Pair) -> None:
    pair.session = _fork_of(pair)
    pair.pause()
    pair.resume()


def _fork_of_an_old_position(pair: Pair) -> None:
    """The parent goes on without the twin, and its host sees states that the fork never had."""
    position = pair.seed.call("sync", pair.mount["lease"])["position"]
    pair.shells[1].run(pair.fill(f"{scripts.WRITE}; {scripts.CREATE}; git add -A; git status"))
    pair.pause()
    pair.session = pair.seed.call("fork", f"{pair.session}@{position}")["children"][0]
    pair.resume()


def _resume_without_the_hook(pair: Pair) -> None:
    pair.pause()
    pair.resume(pair.seed.random.choice(("--no-git-hook", "--in-place")))
    steps.take(pair, 6)
    pair.pause()
    pair.resume()


def _takeover(pair: Pair) -> None:
    pair.seed.call("sync", pair.mount["lease"])
    pair.resume()


def _killed_host(pair: Pair) -> None:
    pair.seed.call("sync", pair.mount["lease"])
    pair.close()
    pair.seed.call("cluster", "kill", pair.mount["host"])
    pair.seed.call("cluster", "restart", pair.mount["host"])
    pair.resume()


def _upgraded_host(pair: Pair) -> None:
    pair.seed.call("cluster", "restart", pair.mount["host"], "--keep-mounts")


def _strict_merge(pair: Pair) -> None:
    """Two sides edit different files and look, and one may commit, so nothing conflicts."""
    seed, random = pair.seed, pair.seed.random
    # Git drops the skip-worktree flags of files that are there, which is a change to the index.
    pair.run("git status -s")
    copy = pair.twin.with_name("copy")
    subprocess.run(["cp", "-a", pair.twin, copy], check=True)
    found = walk(pair.twin).items()
    files = [path for path, it in found if stat.S_ISREG(it.st_mode) and it.st_nlink == 1]
    files = [path for path in files if not os.path.basename(path).startswith(".git")]
    directories = ["", *pair.paths(stat.S_ISDIR)]
    files += [os.path.join(random.choice(directories), f"new{seed.number}-{it}") for it in range(4)]
    random.shuffle(files)
    touched = []

    def edit(side: Pair) -> str:
        path = files.pop()
        edits = scripts.FILE_EDITS if (side.twin / path).exists() else (scripts.WRITE,)
        if (chosen := random.choice(edits)) == scripts.TOUCH:
            touched.append(path)
        script = side.run(chosen, F=path)
        side.run(random.choice(("git status -s", "git diff", "git diff HEAD", "true")))
        return script

    with closing(Pair(seed, _fork_of(pair), copy)) as other:
        other.resume()
        # A fork keeps its inode numbers and a copy does not, so git would read all of its files.
        other.shells[0].run("git status -s")
        theirs = [edit(other) for _ in range(random.randint(0, 2))]
        other.status()
        other.pause()
    seed.log.append("# back in the parent")
    for _ in range(random.randint(0, 2)):
        edit(pair)
    if random.random() < 0.4:
        pair.run("git commit -qam $N")
    pair.status()
    pair.shells[0].run("\n".join(theirs) or "true")
    pair.pause()
    subprocess.run(["rm", "-rf", copy], check=True)

    source, pair.session = random.sample((pair.session, other.session), 2)
    if conflicts := seed.call("merge", source, "--into", pair.session)["conflicts"]:
        raise Difference(f"a merge of unrelated changes has conflicts: {conflicts}")
    pair.resume()
    pair.status()
    pair.compare()
    # A merge need not bring a time alone, and the status does not refresh an entry that lies behind
    # a linked directory. `git reset --hard` would then write that file on only one side.
    for path in touched:
        pair.run(scripts.TOUCH, F=path)


def _conflicting_merge(pair: Pair) -> None:
    """Both sides stage a new file. Their indexes then differ in more than git's caches."""
    seed = pair.seed
    stage = "git update-index --add --cacheinfo 100644 $(git hash-object -w /dev/null) staged-$N"
    with closing(Pair(seed, _fork_of(pair), pair.twin)) as other:
        other.resume()
        other.shells[1].run(other.fill(stage))
        other.pause()
    pair.run(stage)
    is_staged = "staged-" in pair.shells[0].run(f"git ls-files staged-{seed.number}")
    pair.pause()
    conflicts = seed.call("merge", other.session, "--into", pair.session)["conflicts"]
    index = f"{overlays.TOP}/" * seed.on_overlay + ".git/index"
    pair.agree(index * is_staged, " ".join(conflict["path"] for conflict in conflicts))
    pair.resume()


_MOVES = {
    _fork: 6,
    _fork_of_an_old_position: 2,
    _takeover: 1,
    _killed_host: 0.3,
    _upgraded_host: 0.3,
    _resume_without_the_hook: 1,
    _strict_merge: 4,
    _conflicting_merge: 0.5,
}


def _export(pair: Pair) -> None:
    """A repository that has left forklog works with plain git."""
    exported = pair.twin.with_name("exported")
    pair.seed.export(pair.session, exported)
    pair.close()
    pair.shells += [pair.seed.shell(pair.twin), pair.seed.shell(exported)]
    _finish(pair)


def _crash_in_mid_command(pair: Pair) -> None:
    """Nobody knows which prefix survives, so a new twin is made of it, without git's caches."""
    seed, random = pair.seed, pair.seed.random
    work = [random.choice(it) for it in (scripts.FILE_EDITS, ("git status", "git add -A")) * 3]
    script = "\n".join(map(pair.fill, work))
    seed.log.append(f"# the lease is taken over in the midst of:\n{script}")
    pair.shells[1].send(f"exec >/dev/null 2>&1; {script}")
    time.sleep(random.random() / 20)
    position = seed.call("sync", pair.mount["lease"])["position"]
    pair.shells[1].receive()
    pair.pause()

    pair.session = seed.call("fork", f"{pair.session}@{position}")["children"][0]
    pair.twin = pair.twin.with_name("survivor")
    seed.export(pair.session, pair.twin)
    pair.resume()
    pair.run("find .git -name index.lock -delete")
    pair.shells[0].run("git update-index --no-fsmonitor --no-untracked-cache --force-write-index")
    _finish(pair)


def _finish(pair: Pair) -> None:
    """These commands give the same answers in a copy, where every file has a new inode."""
    pair.run(scripts.STATUS)
    pair.run(f"{scripts.CREATE}; git status -s; {scripts.WRITE}; git status -s")
    pair.run("git add -A; git diff --cached --name-status")
