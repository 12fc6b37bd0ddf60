"""Makes a command's call through the Python SDK, and answers as `forklog --json` would."""

import argparse
import asyncio
import inspect
import traceback
from base64 import b64encode
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future
from contextlib import suppress
from threading import Thread
from typing import Any

import forklog

from .record import Answer

BLOCKING, ASYNCIO = "blocking SDK", "asyncio SDK"
_EXITS = {"internal": 1, "corrupt": 1, "invalid": 2, "unavailable": 5}
_KEYED = ("import", "create", "resume", "fork", "merge", "commit", "put")
_UNKEYED = ("sync", "pause", "renew", "trim", "show", "list", "cat", "get", "gc", "pull")


def offers(args: tuple[str, ...]) -> bool:
    """Whether one call of the SDK does what the command does, and tells as much."""
    # The SDK would renew a lease by itself, and its clients all have one token.
    if any(word.startswith(("--ttl", "--token-file")) for word in args):
        return False
    if "--sealed" in args:
        return False
    match args:
        case ["export", at, _]:
            return at.partition("@")[2].isdigit()
        case ["delete" | "show", session]:
            return session.startswith("s-")
    return args[0] in (*_KEYED, *_UNKEYED)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser()
    parser.add_argument("words", nargs="*")
    parser.add_argument("-n", type=int, default=1)
    parser.add_argument("--offset", type=int, default=0)
    for flag in ("--before", "--length", "--memory"):
        parser.add_argument(flag, type=int)
    for flag in ("--host", "--into", "--preset", "--name", "--oci", "--network"):
        parser.add_argument(flag)
    parser.add_argument("--cpus", type=float)
    parser.add_argument("--from", dest="from_base")
    for flag in ("--takeover", "--resume", "--dry-run", "--refresh-git-index"):
        parser.add_argument(flag, action="store_true")
    for flag in ("--label", "--exclude", "--keep-target", "--take-source"):
        parser.add_argument(flag, action="append", default=[])
    return parser


_PARSER = _parser()


def _mount(workspace: forklog.Workspace | forklog.AsyncWorkspace) -> Answer:
    fields = ("session", "host", "lease", "epoch", "position")
    mount = {name: getattr(workspace, name) for name in fields}
    # A sealed lease has no path.
    with suppress(forklog.Invalid):
        mount["path"] = str(workspace.path)
    return mount | {"ended": True} if workspace.ended else mount


def _answer(call: Callable[..., Any], args: tuple[str, ...], key: str | None) -> Answer:
    flags = _PARSER.parse_args(args)
    labels = dict(label.split("=") for label in flags.label)
    match flags.words:
        case ["import", directory]:
            options = {"refresh_git_index": flags.refresh_git_index, "from_base": flags.from_base}
            return {"base": call("import_dir", directory, key=key, **options)}
        case ["import"]:
            return {"base": call("import_image", flags.oci, key=key)}
        case ["commit", at]:
            return {"base": call("commit", at, name=flags.name, key=key)}
        case ["put", *words]:
            call("put", *words, key=key)
            return {}
        case ["create", base]:
            return {"session": call("create", base, labels=labels, key=key)}
        case ["resume", session]:
            return _mount(
                call("resume", session, host=flags.host, takeover=flags.takeover, key=key)
            )
        case ["fork", at] if flags.resume:
            hosts = [] if flags.host == "any" else [flags.host]
            forks = call("spawn", at, flags.n, hosts=hosts, labels=labels, key=key)
            parent, children = forks.parent, [_mount(child) for child in forks]
            return {"parent": parent.session, "position": parent.position, "children": children}
        case ["fork", at]:
            limits = {name: getattr(flags, name) for name in ("cpus", "memory", "network")}
            given = {name: value for name, value in limits.items() if value is not None}
            model = call("fork", at, flags.n, labels=labels, key=key, **given)
        case ["merge", source]:
            names = ("exclude", "keep_target", "take_source", "preset", "dry_run")
            policy = {name: getattr(flags, name) for name in names}
            model = call("merge", source, flags.into, key=key, **policy)
        case ["export", at, directory]:
            call("export", at, directory)
            return {"at": at}
        case ["cat", at, path]:
            data = call("read", at, path, offset=flags.offset, length=flags.length)
            return {"data_base64": b64encode(data).decode()}
        case ["list"]:
            found = call("sessions", labels, page_size=8)
            return {"sessions": [about.model_dump() for about in found]}
        case ["trim", session]:
            return {"oldest": call("trim", session, before=flags.before)}
        case ["delete" | "renew" | "get" as method, *words]:
            call(method, *words)
            return {}
        case [method, *words]:
            model = call(method, *words)
    answer: Answer = model.model_dump(exclude_defaults=True)
    return answer


class Sdk:
    """Clients that last, as a trainer's do, so that their connections meet the faults."""

    def __init__(self, way: str) -> None:
        self._kind = forklog.Client if way == BLOCKING else forklog.AsyncClient
        self._by_timeout: dict[float, forklog.Client | forklog.AsyncClient] = {}
        self._loop = asyncio.new_event_loop()
        Thread(target=self._loop.run_forever, daemon=True).start()

    def start(
        self, args: tuple[str, ...], key: str | None, timeout: float
    ) -> Future[tuple[int, Answer]]:
        """The exit code and the answer. A thread of its own lets the caller give up on it."""
        outcome: Future[tuple[int, Answer]] = Future()
        Thread(
            target=lambda: outcome.set_result(self._run(args, key, timeout)), daemon=True
        ).start()
        return outcome

    def _run(self, args: tuple[str, ...], key: str | None, timeout: float) -> tuple[int, Answer]:
        def call(method: str, *words: object, **options: object) -> Any:
            if timeout not in self._by_timeout:
                self._by_timeout[timeout] = self._kind(timeout=timeout)
            result = getattr(self._by_timeout[timeout], method)(*words, **options)
            if isinstance(result, AsyncIterator):
                result = _listed(result)
            if inspect.iscoroutine(result):
                return asyncio.run_coroutine_threadsafe(result, self._loop).result()
            return result

        try:
            answer = _answer(call, args, key)
        except forklog.ForklogError as error:
            about: Answer = {"kind": error.kind, "message": str(error)}
            if isinstance(error, forklog.Fenced):
                about["position"] = error.position
            return _EXITS.get(error.kind, 3), {"error": about}
        except Exception:
            return 1, {"error": {"kind": "exception", "message": traceback.format_exc()}}
        return (4 if answer.get("conflicts") else 0), answer


async def _listed(items: AsyncIterator[object]) -> list[object]:
    return [item async for item in items]
