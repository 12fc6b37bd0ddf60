"""The calls, for asyncio. `blocking` derives its methods from these."""

import asyncio
import base64
import contextlib
import dataclasses
import json
import os
import socket
import tempfile
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Self, TypedDict, Unpack

from . import _archives, _builds, _exec, _files, _logins, _ports, models
from ._config import StrPath, as_list, check_keywords, find_endpoint, key_or_fresh
from ._files import Owner, path_fields
from ._holds import Holds
from ._notices import Notices
from ._output import CompletedCommand
from ._progress import Progress
from ._queue import Wait, in_turn
from ._renewals import Renewals
from ._servers import Series, Servers, new_series
from ._startup import StartupOptions, start_services, startup_field
from ._transfers import Write
from .errors import Fenced, ForklogError, Held, Invalid, Unavailable
from .models import Point
from .workspace import AsyncWorkspace, AsyncWorkspaces, Fsync, Terms

At = str | Point
"""`S`, `S@saved`, `S@POSITION` or a `Point`. Where files are only read, also a base.

In a fork, a merge or a commit, a workspace's `lease` stands for its session, and raises `Fenced` if
that lease has lost any write.
"""
Labels = Mapping[str, str]

HELD_POLL = 0.1
# Enough for many deletions to share each commit.
DELETES_AT_ONCE = 384
READ_BYTES_MAX = 8 << 20
# A workspace can make a sparse file of any size.
READ_WHOLE_BYTES_MAX = 256 << 20
GET_BYTES_MAX = 4 << 30


class LimitOptions(TypedDict, total=False):
    """The limits of a session's containers. Each defaults to the parent's, or to the cluster's."""

    cpus: float | None
    """How many cores' worth of time."""
    memory: int | str | None
    """Bytes, or a size such as `"512m"`."""
    network: str | Sequence[str] | None
    """`"none"`, `"out"`, or the IPv4 networks that may be reached, as CIDRs."""
    runtime: str | None
    """The file name of the host's OCI runtime, such as `"runsc"`."""
    architecture: str | None
    """The host's architecture as images name it, such as `"arm64"`."""
    sealed: bool | None
    """Whether only its container can reach its files, so that programs need not wait for saves."""
    file_system: str | None
    """What a sealed session's container works on: `"overlay"` or `"fuse"`."""


class SessionOptions(LimitOptions, StartupOptions, total=False):
    """What a new session records, and its forks inherit."""


class AsyncClient:
    """Calls a cluster, from one event loop.

    With no arguments it finds the cluster as the command line does. `timeout` bounds how long a
    call waits and retries. A call that takes a `key` happens once however often it is made with
    that key, and makes its own for its retries.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: StrPath | None = None,
        cluster: StrPath | None = None,
        timeout: float = 30,
    ) -> None:
        self._servers = Servers(find_endpoint(url, token, ca, cluster), timeout)
        self._call = self._servers.call
        self._renewals = Renewals(self._servers)
        self._workspaces = weakref.WeakValueDictionary[str, AsyncWorkspace]()
        self._holds = Holds(self._workspaces)
        self._notices = Notices(self._servers)

    async def close(self) -> None:
        """Closes the connections. Workspaces stay mounted, until their `ttl` if they have one."""
        await self._renewals.close()
        await self._servers.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def import_dir(
        self,
        directory: StrPath,
        *,
        name: str | None = None,
        from_base: str | None = None,
        share: bool = True,
        at: str | None = None,
        refresh_git_index: bool | tuple[int, int] = False,
        key: str | None = None,
    ) -> str:
        """Snapshots a directory as a base, which shares unchanged data with `from_base`.

        With `share=False` every byte is stored afresh, so that the base depends on no other.
        Commands will see its workspaces at the path `at`, or else at `/workspace`.
        `refresh_git_index` fits git's index to the stored files and turns on forklog's git hook,
        so that git need not read or look at every file in each new mount. The index records the
        files' owner: give the `owner` that mounts will have, or `True` for this process's user.
        """
        query = {"name": name, "from": from_base, "at": at}
        query["no_share"] = None if share else "true"
        if refresh_git_index:
            own = (os.geteuid(), os.getegid())
            uid, gid = own if refresh_git_index is True else refresh_git_index
            query["refresh_git_index"] = f"{uid}:{gid}"
        return await self._import(Path.cwd() / directory, _archives.pack, query, key)

    async def import_image(
        self,
        image: StrPath,
        *,
        tag: str | None = None,
        platform: str | None = None,
        name: str | None = None,
        from_base: str | None = None,
        share: bool = True,
        refresh_git_index: bool = False,
        key: str | None = None,
    ) -> str:
        """Makes a base of an OCI layout, as a directory or a tar, or of `docker save` output.

        `tag` chooses among several images, and `platform` among their platforms: the default is the
        server's. The base keeps the image's owners, and its environment, working directory and user
        for `exec`. To move a `name`, give its base as `from_base`.
        """
        query = {"oci": "true", "tag": tag, "platform": platform, "name": name, "from": from_base}
        query["no_share"] = None if share else "true"
        query["refresh_git_index"] = "0:0" if refresh_git_index else None
        return await self._import(Path.cwd() / image, _archives.pack_image, query, key)

    async def pull(
        self,
        reference: str,
        *,
        name: str | None = None,
        platform: str | None = None,
        refresh_git_index: bool = False,
        share: bool = True,
        login: tuple[str, str] | None = None,
    ) -> models.Pulled:
        """Has a server make a base of an image in a registry, named `name` or else `reference`.

        The same image gives the same base. `login` is a user and a password: the default is from
        this machine's `docker login`, or else from the server's.
        """
        login = login or await asyncio.to_thread(_logins.docker_login, reference)
        body: dict[str, Any] = {"reference": reference, "name": name, "platform": platform}
        body |= {"refresh_git_index": refresh_git_index, "no_share": not share}
        body["login"] = login and {"username": login[0], "password": login[1]}
        return models.Pulled(**await self._servers.call("pull", body))

    async def build(
        self,
        directory: StrPath,
        *,
        name: str,
        file: StrPath | None = None,
        build_args: Mapping[str, str] | None = None,
        target: str | None = None,
        platform: str | None = None,
        no_cache: bool = False,
        refresh_git_index: bool = False,
        on_event: _builds.OnEvent | None = None,
        **limits: Unpack[LimitOptions],
    ) -> models.Built:
        """Has the cluster make a base of the Dockerfile `file`, or else of the one in `directory`.

        `on_event` hears of each step and its output, and must not block. A step that fails raises
        `Invalid`, with its line and its last output. `LimitOptions` are those of each `RUN`.
        """
        top, dockerfile = Path.cwd() / directory, None if file is None else Path.cwd() / file
        asked = {"args": dict(build_args or {}), "target": target, "platform": platform}
        asked |= await asyncio.to_thread(_builds.read_files, top, dockerfile)
        body = {**asked, **_limiting(limits), "key": key_or_fresh(None), "name": name}
        body |= {"no_cache": no_cache, "refresh_git_index": refresh_git_index}
        plan = await self._call("build/plan", asked)
        body["logins"] = await _builds.logins_for(self._servers, plan["images"])
        if plan["context"] is None:
            return await _builds.follow(self._servers, body, on_event)
        if found := await _builds.env_of(self._servers, plan.get("needs_env", []), body):
            body["image_env"] = found
            plan = await self._call("build/plan", {**asked, "image_env": found})
        pack = _builds.packer(plan["context"], plan["sources"])
        context = await self._import(top, pack, {"verbatim": "true", "no_share": "true"}, None)
        try:
            body |= {"context": context, "temporary_context": True}
            return await _builds.follow(self._servers, body, on_event)
        finally:
            await self._servers.finish(self.delete_base(context))

    async def commit(
        self,
        at: At,
        *,
        name: str,
        env: Mapping[str, str] | None = None,
        workdir: str | None = None,
        user: str | None = None,
        entrypoint: str | Sequence[str] | None = None,
        key: str | None = None,
    ) -> str:
        """Makes a base of a position, copying no data. With no position, the holder saves first.

        The other arguments change an image's settings as a Dockerfile's instructions would. So an
        `entrypoint` is a list of words or a command for `/bin/sh`, and drops the image's command.
        """
        if isinstance(entrypoint, str):
            entrypoint = ["/bin/sh", "-c", entrypoint] if entrypoint else []
        body: dict[str, Any] = {"from": str(at), "name": name, "key": key_or_fresh(key)}
        image = {"workdir": workdir, "user": user, "entrypoint": entrypoint}
        if env or any(it is not None for it in image.values()):
            body["image"] = {**image, "env": dict(env or {})}
        return str((await self._call_saving("commit", body, at))["base"])

    async def export(
        self, at: At, directory: StrPath, *, path: StrPath = "", privileged: bool = False
    ) -> int:
        """Copies a session, a base, or the directory `path` in one, into a new directory.

        Setuid bits, devices and security xattrs are kept only if `privileged`. It returns how many
        paths lost one of those, or an owner that this user may not set.
        """
        await asyncio.to_thread(_archives.check_empty, Path(directory))
        async with self._exported(at, path, privileged=privileged) as (archive, restricted):
            return restricted + await asyncio.to_thread(_archives.unpack, archive, Path(directory))

    async def create(
        self,
        base: str,
        *,
        labels: Labels | None = None,
        key: str | None = None,
        **options: Unpack[SessionOptions],
    ) -> str:
        """Makes a session that nobody holds. `LimitOptions` has the other arguments."""
        body = {"base": base, "labels": dict(labels or {}), "key": key_or_fresh(key)}
        return str((await self._call("create", {**body, **_recording(options)}))["session"])

    async def resume(
        self,
        session: str,
        *,
        host: str | None = None,
        takeover: bool = False,
        wait: bool | Wait = False,
        owner: Owner | None = None,
        fsync: Fsync = "wait",
        ttl: float | None = None,
        host_timeout: float | None = None,
        carry_on: bool = False,
        key: str | None = None,
    ) -> AsyncWorkspace:
        """Takes the lease and mounts on `host`, which may be `"any"`, or else on this machine.

        Raises `Held` while a live holder exists, unless told to `wait` for it or to fence it with
        `takeover`. `owner` is the user and group that the files appear to belong to. With
        `fsync="background"`, a program's `fsync` starts a save and does not wait for it.

        With `wait`, it also queues for room in a full cluster, for as long as that takes.

        With a `ttl`, this client renews the lease until it is paused. If the client closes or dies,
        the cluster pauses the mount that many seconds after the last renewal.

        The lease lapses once its host has been silent for `host_timeout` seconds: from 8, which is
        the default, to 3,600. Once it has run a command, its calls wait for that long too.

        A workspace that runs commands with `exec` moves between them by itself, if its host is
        drained or lost and no command could tell. With `carry_on` it saves after each, and also
        moves if a command was cut short, which then runs again, or if its services must restart.
        """
        terms = Terms(owner, fsync, ttl, host_timeout, carry_on)
        body = {
            "session": session,
            "host": host,
            "machine": None if host else socket.gethostname(),
            "takeover": takeover,
            **terms.fields(),
            "key": key_or_fresh(key),
        }
        deadline = time.monotonic() + self._servers.timeout
        while True:
            try:
                with self._holds.filled_in(wait, session) as full:
                    reply = await in_turn(
                        self._servers, lambda it: self._call("resume", it), body, session, full
                    )
                workspace = self._workspace(reply, terms, is_new=key is None)
                workspace._starts_trial = not (isinstance(wait, Wait) and wait.for_running_trial)
                return workspace
            except Held:
                if not wait or time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(HELD_POLL)

    async def sync(self, lease: str) -> Point:
        """Saves every finished write of a mount."""
        return Point(**await self._call_saving("sync", {"lease": lease}, _session_of(lease)))

    async def pause(self, lease: str) -> Point:
        """Saves, releases the lease and unmounts. Safe to repeat."""
        self._pin(lease)
        return await self._pause(lease)

    async def _pause(self, lease: str) -> Point:
        try:
            return Point(**await self._call_saving("pause", {"lease": lease}, _session_of(lease)))
        finally:
            # If the pause failed, the end of the term finishes it.
            self._renewals.stop(lease)

    async def renew(self, lease: str) -> None:
        """Starts a lease's `ttl` again. The client that mounted it does this by itself."""
        await self._call("renew", {"lease": lease})

    async def exec(
        self, lease: str, *words: StrPath, **options: Unpack[_exec.ExecOptions]
    ) -> CompletedCommand:
        """As `AsyncWorkspace.exec`, for a caller that has only the lease's id."""
        self._pin(lease)
        return await _exec.execute(self._servers, lease, words, options)

    async def start(
        self, lease: str, *words: StrPath, **options: Unpack[_exec.StartOptions]
    ) -> _exec.AsyncProcess:
        """As `AsyncWorkspace.start`, for a caller that has only the lease's id."""
        self._pin(lease)
        return await _exec.start(self._servers, lease, words, options)

    async def services(
        self,
        lease: str,
        *,
        after: int | None = None,
        defer: bool = False,
        **changes: Unpack[StartupOptions],
    ) -> models.ServiceList:
        """As `AsyncWorkspace.services`."""
        if (workspace := self._workspaces.get(lease)) and workspace.lease == lease:
            return await workspace.services(after=after, defer=defer, **changes)
        return await start_services(self._servers, lease, after, changes, defer=defer)

    async def processes(self, lease: str) -> list[models.ProcessInfo]:
        """As `AsyncWorkspace.processes`."""
        return (await self._list_processes(lease)).processes

    async def background_commands(self, lease: str) -> list[models.BackgroundCommand]:
        """Those that were started with `background`, as an E2B sandbox's are, oldest first."""
        found = await self._call("exec/list", {"lease": lease})
        return [models.BackgroundCommand(**it) for it in found["commands"]]

    async def forward(
        self, lease: str, port: int, *, listen: tuple[str, int] = ("127.0.0.1", 0)
    ) -> _ports.AsyncForward:
        """As `AsyncWorkspace.forward`."""
        self._pin(lease, "a port is forwarded to it")
        return await _ports.forward(self._servers, lease, port, listen)

    async def write_file(
        self,
        lease: str,
        path: StrPath,
        data: bytes | str,
        *,
        mode: int | None = None,
        owner: Owner | None = None,
        key: str | None = None,
    ) -> None:
        """As `AsyncWorkspace.write_file`."""
        self._pin(lease)
        data = data.encode() if isinstance(data, str) else data
        await _files.write_file(self._servers, lease, path, data, mode, owner, key)

    async def put(
        self,
        lease: str,
        source: StrPath,
        path: StrPath,
        *,
        owner: Owner | None = None,
        key: str | None = None,
        tar: bool = False,
    ) -> None:
        """As `AsyncWorkspace.put`."""
        self._pin(lease)
        await _files.put_tree(self._servers, lease, source, path, owner, key, tar=tar)

    async def read_file(self, lease: str, path: StrPath, *, limit: int | None = None) -> bytes:
        """As `AsyncWorkspace.read_file`."""
        limit = READ_WHOLE_BYTES_MAX if limit is None else limit
        return await _files.read_file(self._servers, lease, path, limit)

    async def get(
        self,
        lease: str,
        path: StrPath,
        destination: StrPath,
        *,
        limit: int | None = None,
        tar: bool = False,
    ) -> None:
        """As `AsyncWorkspace.get`."""
        async with _files.overwriting(Path(destination)) as write:
            await self._get_into(lease, path, write, limit=limit, tar=tar)

    async def _get_into(
        self, lease: str, path: StrPath, write: Write, *, limit: int | None, tar: bool
    ) -> None:
        get = _files.get_archive if tar else _files.get
        await get(self._servers, lease, path, GET_BYTES_MAX if limit is None else limit, write)

    async def unsaved(self, session: str) -> models.Unsaved:
        """How much the holder has yet to save."""
        return models.Unsaved(**await self._call("unsaved", {"session": session}))

    async def fork(
        self,
        at: At,
        count: int = 1,
        *,
        labels: Labels | None = None,
        key: str | None = None,
        **options: Unpack[SessionOptions],
    ) -> models.Forked:
        """Makes children that nobody holds. Given no position, it has the holder save first."""
        body = {**_forking(at, count, labels, key), **_recording(options)}
        return models.Forked(**await self._call_saving("fork", body, at))

    async def spawn(
        self,
        at: At,
        count: int,
        *,
        hosts: Sequence[str] = (),
        wait: bool | Wait = False,
        owner: Owner | None = None,
        fsync: Fsync = "wait",
        ttl: float | None = None,
        host_timeout: float | None = None,
        carry_on: bool = False,
        labels: Labels | None = None,
        key: str | None = None,
        **options: Unpack[SessionOptions],
    ) -> AsyncWorkspaces:
        """Forks and mounts in one call: on `hosts` in turn, or else where the cluster chooses."""
        terms = Terms(owner, fsync, ttl, host_timeout, carry_on)
        body = {**_forking(at, count, labels, key), **terms.fields()}
        body |= {"hosts": as_list(hosts), **_recording(options)}
        session = _session_in(at)

        async def ask(sent: dict[str, Any]) -> Any:
            """A parent that moves by itself while this is queued keeps all of its writes."""
            while True:
                lease = body["from"]
                try:
                    return await self._call_saving("spawn", {**sent, "from": lease}, at)
                except Fenced as failure:
                    has_queued = "since_ms" in sent.get("wait", ())
                    parent = self._workspaces.get(lease) if has_queued else None
                    if parent is None or not await parent._mover.outlasts(lease, failure):
                        raise
                    body["from"] = parent.lease

        with self._holds.filled_in(wait, session) as full:
            reply = await in_turn(self._servers, ask, body, session, full)
        if given := reply.get("owner"):
            terms = dataclasses.replace(terms, owner=(given["uid"], given["gid"]))
        children = [self._workspace(it, terms, is_new=key is None) for it in reply["children"]]
        parent = Point(session=reply["parent"], position=reply["position"])
        return AsyncWorkspaces(self, parent, children, labels, options, wait)

    async def merge(
        self,
        source: At,
        into: str,
        *,
        exclude: Sequence[str] = (),
        keep_target: Sequence[str] = (),
        take_source: Sequence[str] = (),
        lines: bool = False,
        preset: Literal["code"] | None = None,
        dry_run: bool = False,
        key: str | None = None,
    ) -> models.Merged:
        """A three-way merge. Conflicts are in the answer, and then nothing was changed."""
        policy = _merge_policy(exclude, keep_target, take_source, lines, preset)
        body = {"from": str(source), "into": into, "policy": policy, "dry_run": dry_run}
        body["key"] = key_or_fresh(key)
        return models.Merged(**await self._call_saving("merge", body, source, into=into))

    async def merge_many(
        self,
        sources: Sequence[At],
        into: str,
        *,
        exclude: Sequence[str] = (),
        keep_target: Sequence[str] = (),
        take_source: Sequence[str] = (),
        lines: bool = False,
        preset: Literal["code"] | None = None,
        dry_run: bool = False,
        key: str | None = None,
    ) -> models.MergedMany:
        """Merges each source in order, in one commit. One that conflicts is left out whole."""
        policy = _merge_policy(exclude, keep_target, take_source, lines, preset)
        body = {
            "from": [str(it) for it in sources],
            "into": into,
            "policy": policy,
            "dry_run": dry_run,
        }
        body["key"] = key_or_fresh(key)
        return models.MergedMany(**await self._call_saving("merge-many", body, *sources, into=into))

    async def delete(self, session: str, *, force: bool = False) -> None:
        """Deletes a session that nobody holds, or ends its lease by `force`. Its forks live on."""
        await self._call("delete", {"session": session} | ({"force": True} if force else {}))

    async def delete_labelled(self, labels: Labels, *, force: bool = False) -> list[str]:
        """Deletes every session that has all of `labels`, and returns their ids.

        Without `force` it raises `Held`, and deletes none, if one is mounted when it begins.
        A refusal that comes after the first deletion raises `Unavailable`.
        """
        if not labels:
            raise Invalid("every session has all of no labels", "give one at least")
        deleted: list[str] = []
        try:
            await self._delete_until_none(labels, force, deleted)
        except ForklogError as error:
            if not deleted:
                raise
            message = f"{len(deleted)} were deleted, and then: {error.message}"
            raise Unavailable(message, error.hint or "call it again for the rest") from error
        return deleted

    async def _delete_until_none(self, labels: Labels, force: bool, deleted: list[str]) -> None:
        # Forks inherit labels, so more may have been made meanwhile.
        while True:
            if not (found := [info async for info in self.sessions(labels)]):
                return
            for info in found:
                if info.holder and info.holder.live and not force:
                    message = f"session {info.session} is mounted on {info.holder.host}"
                    raise Held(message, "`force=True` ends the leases first")
            # A host that shows as lapsed may yet wake, so its lease is ended before any deletion.
            lapsed = [info for info in found if info.holder and not force]
            found = lapsed or found
            request = {"force": force, "labels": dict(labels)}
            request |= {"prepare": True} if lapsed else {}
            for start in range(0, len(found), DELETES_AT_ONCE):
                batch = [info.session for info in found[start : start + DELETES_AT_ONCE]]
                calls = [
                    self._delete_if_labelled({"session": session, **request}) for session in batch
                ]
                outcomes = await asyncio.gather(*calls, return_exceptions=True)
                deleted += [it for it, done in zip(batch, outcomes, strict=True) if done is True]
                # A deletion whose outcome is unknown outweighs any refusal.
                if errors := [it for it in outcomes if isinstance(it, BaseException)]:
                    raise max(errors, key=lambda error: isinstance(error, Unavailable))

    async def _delete_if_labelled(self, request: dict[str, Any]) -> bool:
        try:
            return bool((await self._call("delete", request))["deleted"])
        except ForklogError as error:
            if error.code != "other_labels":
                raise
            return False

    async def delete_base(self, base: str, *, key: str | None = None) -> None:
        """Deletes a base that no session uses. The same `key` again spares the next of its name."""
        await self._call("delete-base", {"base": base} | ({} if key is None else {"key": key}))

    async def label(
        self, session: str, labels: Mapping[str, str | None], *, key: str | None = None
    ) -> dict[str, str]:
        """Adds or changes labels, removes those whose value is `None`, and returns all it has."""
        body = {
            "session": session,
            "labels": {name: value for name, value in labels.items() if value is not None},
            "remove": sorted(name for name, value in labels.items() if value is None),
            "key": key_or_fresh(key),
        }
        return dict((await self._call("label", body))["labels"])

    async def trim(self, session: str, *, before: int) -> int:
        """Gives up the positions before `before`, and returns the oldest that is left."""
        return int((await self._call("trim", {"session": session, "before": before}))["oldest"])

    async def show(self, session: str) -> models.SessionInfo:
        return models.SessionInfo(**await self._call("show", {"session": session}))

    async def show_lease(self, lease: str) -> models.LeaseInfo:
        """Describes a lease, and says why it ended if it has."""
        return models.LeaseInfo(**await self._call("show-lease", {"lease": lease}))

    async def show_base(self, base: str) -> models.BaseInfo:
        return models.BaseInfo(**await self._call("show-base", {"base": base}))

    async def sessions(
        self, labels: Labels | None = None, *, page_size: int | None = None
    ) -> AsyncIterator[models.SessionInfo]:
        """The sessions that have all of `labels`."""
        async for page in self._pages("list", {"labels": dict(labels or {})}, page_size):
            for session in page["sessions"]:
                yield models.SessionInfo(**session)

    async def bases(self, *, page_size: int | None = None) -> AsyncIterator[models.BaseInfo]:
        async for page in self._pages("list-bases", {}, page_size):
            for base in page["bases"]:
                yield models.BaseInfo(**base)

    async def build_cache(
        self, *, page_size: int | None = None
    ) -> AsyncIterator[models.CachedStep]:
        """The steps that builds have cached. `delete_base` frees one, and harms no other base."""
        async for page in self._pages("build-cache", {}, page_size):
            for step in page["steps"]:
                yield models.CachedStep(**step)

    async def log(
        self, session: str, *, page_size: int | None = None
    ) -> AsyncIterator[models.RecordInfo]:
        """A session's retained records, newest first."""
        async for page in self._pages("log", {"session": session}, page_size, cursor="from"):
            for record in page["records"]:
                yield models.RecordInfo(**record)

    async def graph(self, session: str, *, page_size: int | None = None) -> models.Family:
        """Every session of a family, with the forks and merges between them."""
        pages = [page async for page in self._pages("graph", {"session": session}, page_size)]
        sessions = [info for page in pages for info in page["sessions"]]
        return models.Family(
            sessions=sessions, edges=[it for page in pages for it in page["edges"]]
        )

    async def ls(
        self, at: At, path: StrPath = "", *, page_size: int | None = None
    ) -> AsyncIterator[models.FileInfo]:
        """A directory's files, in no useful order."""
        async for page in self._pages("ls", {"at": str(at), **path_fields(path)}, page_size, "at"):
            for file in page["files"]:
                yield models.FileInfo(**file)

    async def diff(
        self,
        at: At,
        *,
        since: At | None = None,
        paths: Sequence[str] = (),
        patch: bool = False,
        page_size: int | None = None,
    ) -> AsyncIterator[models.FileChange]:
        """The paths that changed `since`, or else since the session was created or forked."""
        body = {
            "from": None if since is None else str(since),
            "to": str(at),
            "paths": [path_fields(path) for path in as_list(paths)],
            "patch": patch,
        }
        async for page in self._pages("diff", body, page_size, "from", "to"):
            for change in page["changes"]:
                yield models.FileChange(**change)

    async def read(
        self, at: At, path: StrPath, *, offset: int = 0, length: int | None = None
    ) -> bytes:
        """A file's bytes, all from one position. More than 256 MiB takes a `length`."""
        data, wanted = bytearray(), READ_WHOLE_BYTES_MAX if length is None else length
        while True:
            part = {"offset": offset + len(data), "length": min(wanted - len(data), READ_BYTES_MAX)}
            reply = await self._call_saving("cat", {"at": str(at), **path_fields(path), **part}, at)
            at, left = reply["at"], reply["size"] - offset
            if length is None and left > wanted:
                raise Invalid(f"{path} has {left} bytes", "read it with `offset` and `length`")
            data += base64.b64decode(reply["data_base64"])
            if len(data) >= min(wanted, left):
                return bytes(data)

    async def check(self, session: str | None = None) -> models.Checked:
        """Verifies everything that is stored, or one session's family."""
        return models.Checked(**await self._call("check", {"session": session}))

    async def gc(self) -> models.Collected:
        """Compacts and collects now, and returns when the space is free."""
        return models.Collected(**await self._call("gc", {}))

    async def du(self, by: str = "base") -> models.Usage:
        """What the stored bytes belong to, by `"base"`, by `"family"` or by a label's values."""
        return models.Usage(**await self._call("du", {"by": by}))

    async def status(self) -> models.ClusterState:
        return models.ClusterState(**await self._call("cluster/status", {}))

    async def overview(self) -> models.Overview:
        """How full the cluster is, who uses it, who waits, and which leases were lately lost."""
        return models.Overview(**await self._call("cluster/overview", {}))

    async def top(
        self, by: Literal["cpu", "memory", "store"] = "cpu", *, limit: int = 20
    ) -> models.Top:
        """The live leases that use the most over the next half second."""
        return models.Top(**await self._call("top", {"by": by, "limit": limit}))

    async def quota(
        self,
        namespace: str,
        *,
        leases: int | Literal["unlimited"] | None = None,
        weight: int | None = None,
    ) -> models.Quota:
        """Shows a team's limit and its share of a full cluster. Setting either needs an admin."""
        if leases is None and weight is None:
            return models.Quota(**await self._call("quota", {"namespace": namespace}))
        body: dict[str, Any] = {"namespace": namespace, "weight": weight}
        body |= {"unlimited": True} if leases == "unlimited" else {"leases": leases}
        return models.Quota(**await self._call("set-quota", body))

    async def hosts(self) -> list[models.HostInfo]:
        return [models.HostInfo(**host) for host in (await self._call("hosts", {}))["hosts"]]

    async def drain(
        self, host: str, *, draining: bool = True, deadline: float | None = None
    ) -> models.Draining:
        """Gives a host no new sessions, and gives its leases notice. It needs an admin token.

        The host pauses those that are left after `deadline` seconds.
        """
        body: dict[str, Any] = {"host": host, "draining": draining}
        body |= {} if deadline is None else {"deadline_ms": round(deadline * 1000)}
        return models.Draining(**await self._call("cluster/drain", body))

    async def add_shards(self, total: int) -> models.ClusterState:
        """Raises the number of shards. It needs an admin token."""
        return models.ClusterState(**await self._call("cluster/add-shards", {"total": total}))

    def _workspace(self, reply: Any, terms: Terms, *, is_new: bool) -> AsyncWorkspace:
        """The caller's own key may have given the lease before, so that is not `is_new`."""
        resumed = models.Resumed(**reply)
        workspace = AsyncWorkspace(self, resumed, **dataclasses.asdict(terms), is_new=is_new)
        if terms.ttl is not None:
            self._renewals.start(workspace.lease, terms.ttl)
        return workspace

    def _pin(self, lease: str, reason: str = "its lease is used by its id") -> None:
        """A workspace cannot move by itself once a call has gone past it."""
        if workspace := self._workspaces.get(lease):
            workspace._pin(reason)

    async def _survey(self, lease: str) -> models.LeftBehind:
        return (await self._list_processes(lease)).left_behind

    async def _list_processes(self, lease: str) -> models.ProcessList:
        while (
            found := models.ProcessList(**await self._call("processes", {"lease": lease}))
        ).pending:
            pass
        return found

    @contextlib.asynccontextmanager
    async def _exported(
        self,
        at: At,
        path: StrPath,
        *,
        privileged: bool,
        on_size: Callable[[int], None] | None = None,
    ) -> AsyncIterator[tuple[_archives.Archive, int]]:
        """Gives the whole archive, and the number of paths that the server has restricted.

        `on_size` gets the size to which it is about to grow, and may raise.
        """
        owner = {"uid": os.geteuid(), "gid": os.getegid()}
        body = {"at": str(at), **path_fields(path), "owner": owner, "privileged": privileged}

        async def attempt(
            url: str, note_progress: Callable[[], None]
        ) -> tuple[_archives.Archive, int]:
            # Each has a file of its own, since a thread that writes can outlive its attempt.
            with contextlib.ExitStack() as on_failure:
                archive = on_failure.enter_context(tempfile.TemporaryFile())
                # Each part takes a trip to another thread, and by default they are small.
                request = {"json": body, "read_bufsize": _archives.PART_BYTES}
                async with self._servers.post(f"{url}/v1/export", **request) as response:
                    async for part in response.content.iter_chunked(_archives.PART_BYTES):
                        if on_size is not None:
                            on_size(archive.tell() + len(part))
                        await asyncio.to_thread(archive.write, part)
                        note_progress()
                # A proxy that speaks HTTP/1.0 to its server passes a broken reply on as whole.
                if (whole := await asyncio.to_thread(_archives.read_whole, archive)) is None:
                    raise Unavailable(f"the archive from {url} is cut short")
                on_failure.pop_all()
                return whole, int(response.headers["forklog-restricted"])

        archive, restricted = await self._servers.persist_open_ended(attempt)
        with archive.file:
            yield archive, restricted

    async def _import(
        self,
        source: Path,
        pack: Callable[[Path], Iterator[bytes]],
        query: Mapping[str, str | None],
        key: str | None,
    ) -> str:
        key = key_or_fresh(key)
        given = {field: value for field, value in query.items() if value is not None}
        given |= {"key": key, "source": ascii(str(source))}

        async def archive(note_progress: Callable[[], None]) -> AsyncIterator[bytes]:
            parts = pack(source)
            while part := await asyncio.to_thread(next, parts, b""):
                yield part
                note_progress()

        async def attempt(url: str, note_progress: Callable[[], None]) -> str:
            data = archive(note_progress)
            request = self._servers.post(f"{url}/v1/import", params=given, data=data)
            async with request as response:
                return str(json.loads(await response.read())["base"])

        return await self._servers.persist_open_ended(attempt, key=key)

    async def _call_saving(
        self,
        name: str,
        body: dict[str, Any],
        *saved: At | None,
        into: str | None = None,
        series: Series | None = None,
    ) -> Any:
        """Goes on past the timeout for as long as a holder of `saved`, or a merge, advances."""
        series, progress = series or new_series(), Progress(self, self._servers.timeout)
        sessions = {_session_in(at) for at in saved if at is not None}
        tasks = [asyncio.create_task(progress.watch_save(it)) for it in sessions]
        if into is not None:
            tasks.append(asyncio.create_task(progress.watch_merges(into)))

        async def go_on() -> Any:
            while True:
                with contextlib.suppress(Unavailable):
                    return await self._call(name, body, long=True, series=series)

        try:
            return await self._call(name, body, series=series)
        except Unavailable:
            if progress.seconds_left() > 0:
                # A server drops the work of a caller that leaves, so this try has no deadline.
                tasks.append(answer := asyncio.create_task(go_on()))
                while (left := progress.seconds_left()) > 0:
                    if (await asyncio.wait([answer], timeout=left))[0]:
                        return answer.result()
            raise
        finally:
            for task in tasks:
                task.cancel()

    async def _pages(
        self, name: str, body: dict[str, Any], size: int | None, *pinned: str, cursor: str = "after"
    ) -> AsyncIterator[Any]:
        """The first page resolves the `pinned` fields to exact positions, which the rest use."""
        body = {**body, "limit": size}
        while True:
            page = await self._call_saving(name, body, *(body[field] for field in pinned))
            yield page
            if page["next"] is None:
                return
            body = {**body, **{field: page[field] for field in pinned}, cursor: page["next"]}


def _session_of(lease: str) -> str:
    return "s" + lease[1:].rpartition("-")[0]


def _session_in(at: At) -> str:
    name = str(at).partition("@")[0]
    return _session_of(name) if name.startswith("l-") else name


def _forking(at: At, count: int, labels: Labels | None, key: str | None) -> dict[str, Any]:
    return {"from": str(at), "count": count, "labels": dict(labels or {}), "key": key_or_fresh(key)}


def _recording(options: SessionOptions) -> dict[str, Any]:
    check_keywords(options, SessionOptions)
    limits: Any = {name: it for name, it in options.items() if name in LimitOptions.__annotations__}
    return _limiting(limits) | startup_field(options)


def _limiting(limits: LimitOptions) -> dict[str, Any]:
    check_keywords(limits, LimitOptions)
    given = {name: value for name, value in limits.items() if value is not None}
    if (network := limits.get("network")) is not None:
        given["network"] = network if isinstance(network, str) else ",".join(network) or "none"
    return {"limits": given}


def _merge_policy(
    exclude: Sequence[str],
    keep_target: Sequence[str],
    take_source: Sequence[str],
    lines: bool,
    preset: str | None,
) -> dict[str, Any]:
    return {
        "exclude": as_list(exclude),
        "keep_target": as_list(keep_target),
        "take_source": as_list(take_source),
        "lines": lines,
        "preset": preset,
    }
