"""Reaches whichever server can answer. Every retry and failover is here."""

import asyncio
import base64
import dataclasses
import itertools
import json
import random
import time
import weakref
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator, Mapping
from contextlib import asynccontextmanager
from typing import TYPE_CHECKING, Any, TypeVar

import aiohttp

from . import _leaders
from ._config import Endpoint
from ._loop_clock import LoopClock
from ._stalls import HEADER, ON_DELAY, STALL_MIN, Attempts, Delay, OnDelay, Span, overlap, spans_of
from .errors import ForklogError, Internal, Unavailable, from_json

if TYPE_CHECKING:
    from ._multiplexing import Multiplexer

T = TypeVar("T")

BACKOFF_FIRST = 0.01
BACKOFF_MAX = 0.5
# A call that takes this long makes us ask whether its server is alive.
SUSPECT_AFTER = 1.0
# A server that leaves `/healthz` unanswered for this long is frozen or cut off.
SILENCE_MAX = 3.0
# Leaves room under the usual limit of 1,024 open files.
CALLS_AT_ONCE = 512
# These do not queue behind the others, which may all be waiting for commands' output.
# Nor do renewals queue behind kills, which may all be waiting for one frozen host.
RENEWING, SIGNALLING = ("/v1/renew", "/v1/renew-many"), ("/v1/exec/kill", "/v1/exec/control")
URGENT_CALLS_AT_ONCE = 64
# Each of these may wait for seconds. Past this many, they share HTTP/2 connections, so that they
# take neither a descriptor each nor every turn.
WAITING = ("exec", "exec/read", "exec/write", "services")
WAITING_CALLS_APART = 448
# A host answers each call about a command within 15 s. Behind a load balancer only this shows that
# a server has gone silent, since a probe may reach another.
COMMAND_CALL_MAX = 25.0
# If a call's connection has heard nothing for this much of that time, it is given up too.
QUIET_SHARE = 0.8
# These may take any time, so they are sent again after ever longer silences.
OPEN_ENDED = ("pull", "gc", "du", "check")
FIRST_SILENCE_MIN, SILENCE_GROWTH = 5.0, 4
# The most bytes that one call carries of a stream or a file.
PIECE_BYTES_MAX = 512 << 10
# Well short of the 90 s after which a server closes an idle connection.
IDLE_MAX = 60.0
# The calls that a server may refuse now and allow later.
NUMBERED = {"create", "resume", "spawn", "fork", "merge", "commit", "trim", "delete", "delete-base"}
NUMBERED |= {"merge-many", "exec", "put", "pull", "cluster/drain", "label", "set-quota"}
NUMBERED |= {"roll-back"}
# A key that was refused takes only a try that quotes the refusal, which no late copy can. The
# second try does, and more are needed only beside other callers with the key.
QUOTES_MAX = 4
# Every reader of JSON keeps so many exactly.
CALLER_BITS = 53
# So many calls may be cancelled between two answers, and still hear of the stalls that they met.
CANCELLED_CALLS_MAX = 4096
# With this code a host says that nothing has failed, and that its answer waits for a sound save.
SAVING = "saving"

# Trainers seed the shared generator, and expect nothing else to draw from it.
_chance = random.SystemRandom()

Series = Iterator[dict[str, int]]


def new_series() -> Series:
    """Numbers the copies of a call, so that a refusal of one also stops those sent before."""
    series = _chance.getrandbits(64)
    return ({"series": series, "number": n, "oldest_awaited": n} for n in itertools.count())


def encoded(data: bytes) -> str:
    return base64.b64encode(data).decode()


@dataclasses.dataclass(eq=False)
class Silence:
    """A lease's host is unheard, and its leader may not have decided about it before `until`."""

    until: float


class _Pool(aiohttp.TCPConnector):
    def __del__(self, *_: object) -> None:
        """The default closes sockets, which after `os.fork` takes them off the parent's loop."""


class Servers:
    def __init__(self, endpoint: Endpoint, timeout: float) -> None:
        self.timeout = timeout
        self.count = len(endpoint.urls)
        self.caller = _chance.getrandbits(CALLER_BITS)
        """By it a leader tells this client's changes to a lease from those of others."""
        self.silences = weakref.WeakValueDictionary[object, Silence]()
        """By lease. Its calls do not give up for as long as somebody keeps its entry."""
        self._endpoint = endpoint
        # The one in use comes first. Any server passes a call on to the right leader.
        self._urls = _chance.sample(endpoint.urls, len(endpoint.urls))
        self._leaders = _leaders.Leaders(endpoint.urls)
        self._pool: _Pool | None = None
        self._shared_session: aiohttp.ClientSession | None = None
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)
        self._urgent_turns = dict[str, asyncio.Semaphore]()
        for paths in RENEWING, SIGNALLING:
            self._urgent_turns |= dict.fromkeys(paths, asyncio.Semaphore(URGENT_CALLS_AT_ONCE))
        self._waiting_apart = 0
        self._multiplexer: Multiplexer | None = None
        # By server: the attempts that it has kept waiting, and the task that watches it for them.
        self._suspended: dict[str, set[asyncio.Timeout]] = {url: set() for url in self._urls}
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._silent_since: dict[str, float] = {}
        self._trials: dict[str, asyncio.Task[None]] = {}
        self._finishing: set[asyncio.Task[None]] = set()
        self._background: set[asyncio.Task[Any]] = set()
        self._clock = LoopClock()
        self._stalls: list[Span] = []
        self._cancelled = deque[tuple[OnDelay, Span]](maxlen=CANCELLED_CALLS_MAX)

    def url_for(self, lease: object) -> str:
        """The server to try first for a call about this lease, if it is one."""
        return self._leaders.of(lease) or self._urls[0]

    def stalled_since(self, began: float) -> float:
        """For how long the cluster has stalled since then, as its latest answer said."""
        return overlap(self._stalls, began, time.monotonic())

    def _note_stalls(self, header: str | None) -> None:
        self._stalls = spans_of(header)
        # A time limit may have cancelled these, and they have had no answer of their own.
        while self._cancelled:
            on_delay, span = self._cancelled.popleft()
            if held := overlap(self._stalls, *span):
                on_delay(held, Delay.HELD)

    def cancel_at_close(self, task: asyncio.Task[Any]) -> None:
        self._background.add(task)
        task.add_done_callback(self._background.discard)

    async def finish(self, work: Coroutine[Any, Any, None]) -> None:
        """Carries `work` through even if the caller is cancelled again. `close` waits for it."""
        task = asyncio.create_task(work)
        self._finishing.add(task)
        task.add_done_callback(self._finishing.discard)
        await asyncio.shield(task)

    async def close(self) -> None:
        # Either kind of task can leave one of the other.
        while tasks := [it for it in self._background | self._finishing if not it.done()]:
            for task in self._background:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        for probe in self._probes.values():
            probe.cancel()
        await asyncio.gather(*self._probes.values(), return_exceptions=True)
        if multiplexer := self._multiplexer:
            self._multiplexer = None
            await multiplexer.close()
        if pool := self._pool:
            self._pool = None
            await pool.close()

    async def call(
        self,
        name: str,
        body: Mapping[str, Any],
        *,
        long: bool = False,
        series: Series | None = None,
    ) -> Any:
        """Every attempt sends the same key. `series` goes on from an earlier try at this call."""
        copies = (series or new_series()) if name in NUMBERED else None
        last_refusal = 0

        async def attempt(url: str) -> Any:
            nonlocal last_refusal
            if copies is None:
                return await self._ask(url, name, body)
            copy = next(copies)
            for _ in range(QUOTES_MAX):
                try:
                    quoting = copy | {"last_refusal": last_refusal, "caller": self.caller}
                    return await self._ask(url, name, {**body, "attempt": quoting})
                except ForklogError as error:
                    if error._last_refusal is None:
                        raise
                    last_refusal = error._last_refusal
            raise Unavailable("other calls with this key keep being refused")

        if name in OPEN_ENDED:
            return await self.persist_open_ended(lambda url, _: attempt(url))
        # A call that waits for news of services is always open, and holds nothing up.
        is_awaited = name != "services" or body["after"] is None
        key, lease = body.get("key"), body.get("lease")
        return await self.persist(attempt, key=key, lease=lease, long=long, is_awaited=is_awaited)

    async def call_unnoticed(self, name: str, body: Mapping[str, Any]) -> Any:
        """As `call`, for one that nobody waits for, so that `ON_DELAY` is not told of it."""
        return await self.persist(lambda url: self._ask(url, name, body), is_awaited=False)

    async def ask(self, server: int, name: str, body: Mapping[str, Any]) -> Any:
        """Makes one attempt, on the server with this number."""
        return await self._send(self._endpoint.urls[server], name, body)

    async def _ask(self, url: str, name: str, body: Mapping[str, Any]) -> Any:
        if not name.startswith(("exec", "services")):
            return await self._send(url, name, body)
        try:
            async with self._clock.limit(COMMAND_CALL_MAX):
                return await self._send(url, name, body)
        except TimeoutError:
            # One call may be stuck by itself, beside thousands that are being answered.
            if self._multiplexer:
                self._multiplexer.forget(url, quiet_for=COMMAND_CALL_MAX * QUIET_SHARE)
            raise

    async def _send(self, url: str, name: str, body: Mapping[str, Any]) -> Any:
        path, content, waits = f"/v1/{name}", json.dumps(body).encode(), name in WAITING
        # A command whose output waits for a turn would be charged for a slow caller.
        if waits and (self._waiting_apart >= WAITING_CALLS_APART or self._turns.locked()):
            status, stalls, reply = await self._multiplexed().post(url, path, content)
            self._note_stalls(stalls)
            if status != 200:
                raise _error_of(url + path, status, reply)
            return json.loads(reply)
        self._waiting_apart += waits
        try:
            async with self._urgent_turns.get(path, self._turns):
                response = await self._request(url + path, data=content)
                # Reading it gives its connection back, or closes that after any failure.
                return json.loads(await response.read())
        except aiohttp.ClientError as failure:
            raise _cause_of(url + path, failure) from None
        finally:
            self._waiting_apart -= waits

    def _multiplexed(self) -> "Multiplexer":
        if self._multiplexer is None:
            # Few programs come this far, and the others need not wait for the import.
            from ._multiplexing import Multiplexer

            self._multiplexer = Multiplexer(self._endpoint, IDLE_MAX)
        return self._multiplexer

    @asynccontextmanager
    async def post(self, url: str, **request: Any) -> AsyncIterator[aiohttp.ClientResponse]:
        """Makes one attempt, and gives a successful response that is still to be read."""
        try:
            async with self._turns, await self._request(url, **request) as response:
                yield response
        except aiohttp.ClientError as failure:
            raise _cause_of(url, failure) from None

    async def _request(self, url: str, **request: Any) -> aiohttp.ClientResponse:
        if (session := self._shared_session) is None or session.closed:
            session = self._shared_session = self._session()
            # A client need not be closed, and aiohttp would log a session that is not. This also
            # runs at exit, and other exit handlers may make calls after it.
            weakref.finalize(self, session.detach)
        headers = {"authorization": f"Bearer {self._endpoint.token.current()}"}
        response = await session.post(url, headers=headers, allow_redirects=False, **request)
        self._note_stalls(response.headers.get(HEADER))
        if response.status != 200:
            raise _error_of(url, response.status, await response.read())
        leader = self._leaders.learn(response.headers.get(_leaders.HEADER))
        if leader and (leader not in self._trials or self._trials[leader].done()):
            self._trials[leader] = asyncio.create_task(self._try_again(leader))
            self.cancel_at_close(self._trials[leader])
        return response

    async def _try_again(self, url: str) -> None:
        """No caller waits for it. Its pause spaces the trials of a server that refuses at once."""
        if await self._is_alive(url):
            self._leaders.note_answer(url)
        else:
            await asyncio.sleep(SUSPECT_AFTER)

    @asynccontextmanager
    async def stream(
        self, name: str, query: Mapping[str, Any]
    ) -> AsyncIterator[aiohttp.ClientWebSocketResponse]:
        """Opens a WebSocket through whichever server can."""

        async def check(response: aiohttp.ClientResponse) -> None:
            if response.status != 101:
                raise _error_of(str(response.url), response.status, await response.read())

        async def attempt(url: str) -> aiohttp.ClientWebSocketResponse:
            headers = {"authorization": f"Bearer {self._endpoint.token.current()}"}
            try:
                return await session.ws_connect(
                    f"{url}/v1/{name}", params=query, headers=headers, autoping=False
                )
            except aiohttp.ClientError as failure:
                raise Unavailable(f"cannot reach {url}: {failure}") from None

        async with (
            self._session(raise_for_status=check) as session,
            await self.persist(attempt) as stream,
        ):
            yield stream

    async def persist(
        self,
        attempt: Callable[[str], Awaitable[T]],
        *,
        key: str | None = None,
        lease: object = None,
        long: bool = False,
        is_awaited: bool = True,
    ) -> T:
        """Tries the servers in turn until one gives a definite answer or the timeout passes.

        A `long` attempt lasts as long as its server lives, and the timeout counts from the first
        failure. It starts afresh whenever a host says that only the lease's own save is in the way,
        and while the lease's host may be silent for longer yet.
        """
        with self._clock.running():
            while True:
                try:
                    return await self._take_turns(attempt, key, lease, long, is_awaited)
                except Unavailable as error:
                    silence = self.silences.get(lease) if error._queued is None else None
                    is_undecided = silence is not None and time.monotonic() < silence.until
                    if error.code != SAVING and not is_undecided:
                        raise

    async def _take_turns(
        self,
        attempt: Callable[[str], Awaitable[T]],
        key: str | None,
        lease: object,
        long: bool,
        is_awaited: bool,
    ) -> T:
        clock = self._clock
        deadline = None if long else clock.read() + self.timeout
        on_delay = ON_DELAY.get() if is_awaited else None
        attempts, backoff, first_failure = Attempts(on_delay), BACKOFF_FIRST, ""
        while True:
            url, began, silent, has_failed = self.url_for(lease), time.monotonic(), 0.0, False
            try:
                end = None if long else deadline
                return await self._while_alive(url, attempt(url), end, first_failure)
            except asyncio.CancelledError:
                if on_delay is not None and time.monotonic() - began >= STALL_MIN:
                    self._cancelled.append((on_delay, (began, time.monotonic())))
                raise
            except Unavailable as error:
                if error._queued is not None or error.code == SAVING:
                    raise
                first_failure = first_failure or str(error)
                silent, has_failed = error._silent_seconds, True
                self._leaders.forget(url, has_answered=error._is_answer)
                # Many calls fail together, and only the first may move on.
                if self._urls[0] == url:
                    self._urls.append(self._urls.pop(0))
                deadline = deadline or clock.read() + self.timeout
                pause = backoff * _chance.uniform(0.5, 1)
                if clock.read() + pause >= deadline:
                    error.key = key
                    raise
            finally:
                stalled = max(silent, self.stalled_since(began)) if on_delay else 0
                attempts.end(clock.read(), stalled, has_failed=has_failed)
            try:
                await asyncio.sleep(pause)
            finally:
                # A blocked loop can fail a call once, and this clock stands while it is blocked.
                attempts.begin(clock.read())
            backoff = min(2 * backoff, BACKOFF_MAX)

    async def persist_open_ended(
        self, attempt: Callable[[str, Callable[[], None]], Awaitable[T]], *, key: str | None = None
    ) -> T:
        """As `persist`, for work of any length. `attempt` gets a function to call as bytes move.

        Behind a load balancer a silent server looks like a busy one, so an attempt that has been
        silent for long is made again. Each gets more time than the last, and so one has enough.
        """
        silence = max(2 * self.timeout, FIRST_SILENCE_MIN)
        limit: asyncio.Timeout | None = None

        def note_progress() -> None:
            if limit is not None and not limit.expired():
                limit.reschedule(asyncio.get_running_loop().time() + silence)

        async def until_answered(url: str) -> T:
            nonlocal limit, silence
            while True:
                try:
                    async with asyncio.timeout(silence) as limit:
                        return await attempt(url, note_progress)
                except TimeoutError:
                    if limit is None or not limit.expired():
                        raise
                finally:
                    limit = None
                silence *= SILENCE_GROWTH

        return await self.persist(until_answered, key=key, long=True)

    async def _while_alive(
        self, url: str, attempt: Awaitable[T], deadline: float | None, first_failure: str
    ) -> T:
        began = self._clock.read()
        patience = None if deadline is None else deadline - began
        try:
            async with self._clock.limit(patience) as limit:
                loop = asyncio.get_running_loop()
                suspicion = loop.call_later(SUSPECT_AFTER, self._suspect, url, limit)
                try:
                    return await attempt
                finally:
                    suspicion.cancel()
                    self._suspended[url].discard(limit)
        except TimeoutError:
            # The deadline may have left this attempt too little time to meet the real fault.
            silence = f"no answer from {url}"
            earlier = "" if first_failure in ("", silence) else f" (at first: {first_failure})"
            failure, since = Unavailable(silence + earlier), self._silent_since.get(url, began)
            failure._silent_seconds = self._clock.read() - max(since, began)
            raise failure from None

    def _suspect(self, url: str, limit: asyncio.Timeout) -> None:
        """All the attempts that wait for one server share a probe."""
        self._suspended[url].add(limit)
        if url not in self._probes or self._probes[url].done():
            self._probes[url] = asyncio.create_task(self._probe(url))

    async def _probe(self, url: str) -> None:
        while self._suspended[url]:
            asked = self._clock.read()
            if not await self._is_alive(url):
                self._silent_since[url] = asked
                break
            await asyncio.sleep(SUSPECT_AFTER)
        if self._suspended[url] and self._multiplexer:
            self._multiplexer.forget(url)
        for limit in self._suspended[url]:
            if not limit.expired():
                limit.reschedule(0)

    async def _is_alive(self, url: str) -> bool:
        try:
            async with self._clock.limit(SILENCE_MAX), self._session() as session:
                await (await session.get(f"{url}/healthz", allow_redirects=False)).read()
        except (TimeoutError, aiohttp.ClientError):
            return False
        return True

    def _session(self, **options: Any) -> aiohttp.ClientSession:
        """It has no timeouts of its own. The pool is made here, since that needs a running loop."""
        if self._pool is None:
            self._pool = _Pool(ssl=self._endpoint.tls or True, limit=0, keepalive_timeout=IDLE_MAX)
        return aiohttp.ClientSession(
            connector=self._pool,
            connector_owner=False,
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(),
            **options,
        )


def _cause_of(url: str, failure: aiohttp.ClientError) -> ForklogError:
    # A request's body may fail by itself, as an archive of an unreadable directory does.
    if isinstance(failure.__cause__, ForklogError):
        return failure.__cause__
    return Unavailable(f"cannot reach {url}: {failure}")


def _error_of(url: str, status: int, body: bytes) -> Exception:
    try:
        return from_json(json.loads(body)["error"])
    except (ValueError, LookupError, TypeError):
        # Not a server's own words, so probably a load balancer's.
        kind = Unavailable if status in (429, 502, 503, 504) else Internal
        return kind(f"{url} answered with status {status}")
