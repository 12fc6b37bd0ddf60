"""The steps that a pair takes within one mount."""

import mmap
import os
import shlex
import stat
import time
from collections.abc import Callable
from contextlib import ExitStack

from . import libraries, scripts
from .pair import NOBODY, Pair
from .shell import walk

Step = Callable[[Pair], object]

_DAY_SECONDS = 24 * 60 * 60


def one_of(choices: tuple[str, ...]) -> Step:
    return lambda pair: pair.run(pair.seed.random.choice(choices))


edit = one_of(scripts.EDITS)
command = one_of(scripts.COMMANDS)


def look(pair: Pair) -> None:
    if pair.seed.random.random() < 0.4:
        pair.status()
    else:
        one_of(scripts.LOOKS)(pair)


def next_second(pair: Pair) -> None:
    pair.seed.log.append("# the next second begins")
    # The kernel stamps files by a clock that lags by up to a tick.
    time.sleep(1.02 - time.time() % 1)


def same_second_edit(pair: Pair) -> None:
    between = pair.seed.random.choice(('git add "$F"', "git status -s", "git commit -qam $N"))
    pair.run(f"{scripts.WRITE}; {between}; {scripts.OVERWRITE}")


def edit_that_keeps_mtime(pair: Pair) -> None:
    """Only the ctime tells of it."""
    file, when = pair.file(), str(1_400_000_000 + pair.seed.number)
    pair.run(f'{scripts.WRITE}; touch -d @$T "$F"; git add "$F"; git status -s', F=file, T=when)
    next_second(pair)
    pair.run(f'{scripts.OVERWRITE}; touch -d @$T "$F"', F=file, T=when)


def edit_through_descriptor(pair: Pair) -> None:
    """Git looks after a write or a store, while the file may still be open."""
    random, file = pair.seed.random, pair.file()
    if not (pair.twin / file).is_file():
        return
    is_mapped, stays_open = random.random() < 0.7, random.random() < 0.6
    pair.run(f'{scripts.WRITE}; touch -d @$T "$F"; git add "$F"; git status -s', F=file)
    pair.seed.log.append(f"# {file!r} is changed: {is_mapped=}, {stays_open=}")
    with ExitStack() as held:
        for shell in pair.shells:
            opened = held.enter_context((shell.top / file).open("r+b", buffering=0))
            writer = held.enter_context(mmap.mmap(opened.fileno(), 0)) if is_mapped else opened
            writer.write(b"open")
        if not stays_open:
            held.close()
        look(pair)


def library(pair: Pair) -> None:
    random = pair.seed.random
    file, write = pair.file(), random.choice(libraries.WRITERS)
    # Libraries keep a stale cache of trees and do not mark racily clean entries, which would make
    # plain git's answers depend on timing. Having git write a neighbouring entry settles both.
    neighbour = '--cacheinfo 100644 $(git hash-object -w /dev/null) "$F.entry"'
    pair.run(
        f'git update-index --add {neighbour}; git update-index --force-remove "$F.entry"\n'
        "git status -s",
        F=file,
    )
    pair.seed.log.append(f"# {write.__name__}({file!r})")
    outcomes = []
    for shell in pair.shells:
        try:
            write(shell.top, file)
            outcomes.append("done")
        except Exception as refusal:
            outcomes.append(type(refusal).__name__)
        (shell.top / ".git/index.lock").unlink(missing_ok=True)
        if pair.seed.as_nobody:
            for directory, _, names in os.walk(shell.top / ".git"):
                for path in (directory, *(os.path.join(directory, name) for name in names)):
                    if os.lstat(path).st_uid != NOBODY:
                        os.lchown(path, NOBODY, NOBODY)
    pair.agree(*outcomes)
    pair.seed.counts[f"writes by {write.__name__.partition('_')[0]}"] += outcomes[0] == "done"


def _mark_racy_edits(pair: Pair) -> None:
    """Plain git can lose a same-second edit if it writes the index while it sees other files.

    It marks such an entry only if the `stat` matches, and under another owner or mount none does.
    """
    if pair.seed.has_kept_a_size:
        pair.run("git update-index --force-write-index")
        pair.seed.has_kept_a_size = False


def _date_recent_edits(pair: Pair) -> None:
    """Git that stops comparing inodes can lose an edit which replaced a file in the same second.

    It has marked that entry only if the new file happened to get the old one's inode number.
    """
    edited = pair.shells[0].run("git ls-files -mz 2>/dev/null").split("\0")[:-1]
    for path, about in walk(pair.twin).items():
        is_recent = abs(time.time() - about.st_mtime) < _DAY_SECONDS
        if path in edited and stat.S_ISREG(about.st_mode) and is_recent:
            pair.run(scripts.TOUCH, F=path)


def detour(pair: Pair) -> None:
    _mark_racy_edits(pair)
    one_of(scripts.DETOURS)(pair)


def wrapped(pair: Pair) -> None:
    random = pair.seed.random
    _mark_racy_edits(pair)
    pair.run(f"{random.choice(scripts.WRAPPERS)} {random.choice(scripts.WRAPPED)}")


def meddle_with_caches(pair: Pair) -> None:
    script = pair.seed.random.choice(scripts.CACHING)
    pair.seed.log.append(f"{script} # the twin runs a plain status")
    pair.shells[0].run("git status --ignore-submodules")
    pair.shells[1].run(script)


def setting(pair: Pair) -> None:
    """One setting holds for a short while, and comes from any of the places that git reads."""
    random = pair.seed.random
    name, value = random.choice(scripts.SETTINGS).split("=")
    if name == "core.checkStat":
        _date_recent_edits(pair)
    pair.run('echo "$B" >.git/more-ignored')
    edit(pair)
    pair.run(scripts.CHMOD)
    lasting = (
        (f"git config {name} '{value}'", f"git config --unset {name}"),
        (f"git config --global {name} '{value}'", 'rm "$HOME/.gitconfig"'),
        (
            f"git config -f .git/inner {name} '{value}'; git config --add include.path outer",
            "rm .git/inner; git config --unset include.path outer",
        ),
        (
            f"git config -f .git/inner {name} '{value}'\n"
            'git config --global include.path "$PWD/.git/outer"',
            'rm .git/inner "$HOME/.gitconfig"',
        ),
    )
    if random.random() < 0.4:
        pair.run(f"git -c {name}={value} {random.choice(scripts.WRAPPED)}")
    else:
        within(pair, *random.choice(lasting))


def mode(pair: Pair) -> None:
    within(pair, *pair.seed.random.choice(scripts.MODES))


def within(pair: Pair, enter: str, leave: str) -> None:
    pair.run(enter)
    for step in pair.seed.random.choices((edit, edit, look, look, command), k=4):
        step(pair)
    look(pair)
    pair.run(leave)


def hook_edits(pair: Pair) -> None:
    """One of the repository's hooks changes files in the midst of a command, once."""
    random = pair.seed.random
    name, script = random.choice(scripts.HOOKED)
    body = shlex.quote(f'#!/bin/sh\nrm "$0"; {random.choice(scripts.HOOK_BODIES)}; true')
    hook = f".git/hooks/{name}"
    pair.run(f"mkdir -p .git/hooks; echo {body} >{hook}; chmod +x {hook}\n{script}\nrm -f {hook}")


WEIGHTS: dict[Step, float] = {
    edit: 30,
    command: 18,
    look: 30,
    one_of(scripts.IGNORES): 4,
    detour: 4,
    one_of((scripts.UNMERGED,)): 0.7,
    same_second_edit: 2,
    edit_that_keeps_mtime: 1,
    edit_through_descriptor: 1.5,
    next_second: 2,
    library: 3,
    wrapped: 2,
    meddle_with_caches: 1.5,
    setting: 2,
    mode: 1,
    hook_edits: 2,
}


def take(pair: Pair, count: int) -> None:
    weights = dict(WEIGHTS)
    if (pair.twin / "sub/.git").exists():
        weights[one_of(scripts.IN_SUBMODULE)] = 8
    for step in pair.seed.random.choices(list(weights), list(weights.values()), k=count):
        step(pair)
