"""Other writers of git's index. Each keeps or drops git's extensions in a way of its own."""

import os
from collections.abc import Callable
from pathlib import Path

import dulwich.repo
import git
import pygit2


def dulwich_add(top: Path, path: str) -> None:
    with dulwich.repo.Repo(top) as repository:
        repository.get_worktree().stage([path])


def dulwich_remove(top: Path, path: str) -> None:
    with dulwich.repo.Repo(top) as repository:
        index = repository.open_index()
        del index[os.fsencode(path)]
        index.write()


def gitpython_add(top: Path, path: str) -> None:
    with git.Repo(top) as repository:
        index = repository.index
        index.add([path])
        index.write()


def gitpython_remove(top: Path, path: str) -> None:
    with git.Repo(top) as repository:
        index = repository.index
        del index.entries[path, 0]
        index.write()


def _pygit2_index(top: Path) -> pygit2.Index:
    pygit2.settings.owner_validation = False
    index: pygit2.Index = pygit2.Repository(top).index
    return index


def pygit2_add(top: Path, path: str) -> None:
    index = _pygit2_index(top)
    index.add(path)
    index.write()


def pygit2_remove(top: Path, path: str) -> None:
    index = _pygit2_index(top)
    index.remove(path)
    index.write()


Writer = Callable[[Path, str], None]
WRITERS: tuple[Writer, ...] = (
    dulwich_add,
    dulwich_remove,
    gitpython_add,
    gitpython_remove,
    pygit2_add,
    pygit2_remove,
)
