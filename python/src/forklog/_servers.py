"""Reaches whichever server can answer. Every retry and failover is here."""

import asyncio
import json
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from typing import Any, TypeVar

import httpx

from ._config import Endpoint
from .errors import BY_KIND, Internal, Unavailable

T = TypeVar("T")

BACKOFF_FIRST = 0.01
BACKOFF_MAX = 0.5
# A call that takes this long makes us ask whether its server is alive.
SUSPECT_AFTER = 1.0
# A server that leaves `/healthz` unanswered for this long is frozen or cut off.
SILENCE_MAX = 3.0
# Leaves room under the usual limit of 1,024 open files.
CALLS_AT_ONCE = 512


class Servers:
    def __init__(self, endpoint: Endpoint, timeout: float) -> None:
        self.timeout = timeout
        self._endpoint = endpoint
        # The one in use comes first. Any server passes a call on to the right leader.
        self._urls = random.sample(endpoint.urls, len(endpoint.urls))
        self._idle: list[httpx.AsyncHTTPTransport] = []
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)
        self._probes: dict[str, asyncio.Task[bool]] = {}

    async def close(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
        await asyncio.gather(*self._probes.values(), return_exceptions=True)
        while self._idle:
            await self._idle.pop().aclose()

    async def call(self, name: str, body: Mapping[str, Any], *, long: bool = False) -> Any:
        """Every attempt sends the same bytes, and so the same key."""
        content = json.dumps(body).encode()

        async def attempt(url: str) -> Any:
            async with self.post(f"{url}/v1/{name}", content=content) as response:
                return json.loads(await response.aread())

        return await self.persist(attempt, key=body.get("key"), long=long)

    @asynccontextmanager
    async def post(self, url: str, **request: Any) -> AsyncIterator[httpx.Response]:
        """Makes one attempt, and gives a successful response that is still to be read."""
        headers = {"authorization": f"Bearer {self._endpoint.token}"}
        async with self._turns:
            # A pool of httpx scans all its connections for each request, so each pool has one.
            transport = self._idle.pop() if self._idle else self._connect()
            try:
                sent = httpx.Request("POST", url, headers=headers, **request)
                response = await transport.handle_async_request(sent)
                try:
                    if not response.is_success:
                        raise _error_of(url, response.status_code, await response.aread())
                    yield response
                finally:
                    await response.aclose()
            except httpx.TransportError as cause:
                await transport.aclose()
                raise Unavailable(f"cannot reach {url}: {cause!r}") from None
            except BaseException:
                await transport.aclose()
                raise
            self._idle.append(transport)

    async def persist(
        self, attempt: Callable[[str], Awaitable[T]], *, key: str | None = None, long: bool = False
    ) -> T:
        """Tries the servers in turn until one gives a definite answer or the timeout passes.

        A `long` attempt lasts as long as its server lives, and the timeout counts from the first
        failure.
        """
        deadline = None if long else time.monotonic() + self.timeout
        backoff = BACKOFF_FIRST
        while True:
            url = self._urls[0]
            try:
                return await self._while_alive(url, attempt(url), None if long else deadline)
            except Unavailable as error:
                # Many calls fail together, and only the first may move on.
                if self._urls[0] == url:
                    self._urls.append(self._urls.pop(0))
                deadline = deadline or time.monotonic() + self.timeout
                pause = backoff * random.uniform(0.5, 1)
                if time.monotonic() + pause >= deadline:
                    error.key = key
                    raise
            await asyncio.sleep(pause)
            backoff = min(2 * backoff, BACKOFF_MAX)

    async def _while_alive(self, url: str, attempt: Awaitable[T], deadline: float | None) -> T:
        work = asyncio.ensure_future(attempt)
        watch = asyncio.ensure_future(self._until_silent(url))
        try:
            patience = None if deadline is None else deadline - time.monotonic()
            await asyncio.wait([work, watch], timeout=patience, return_when="FIRST_COMPLETED")
            if work.done():
                return work.result()
            raise Unavailable(f"no answer from {url}")
        finally:
            watch.cancel()
            if work.cancel():
                await asyncio.gather(work, return_exceptions=True)

    async def _until_silent(self, url: str) -> None:
        """All the calls that wait for one server share a probe."""
        await asyncio.sleep(SUSPECT_AFTER)
        while True:
            if url not in self._probes or self._probes[url].done():
                self._probes[url] = asyncio.create_task(self._is_alive(url))
            if not await asyncio.shield(self._probes[url]):
                return

    async def _is_alive(self, url: str) -> bool:
        try:
            async with asyncio.timeout(SILENCE_MAX), self._connect() as transport:
                await transport.handle_async_request(httpx.Request("GET", f"{url}/healthz"))
        except (TimeoutError, httpx.TransportError):
            return False
        await asyncio.sleep(SUSPECT_AFTER)
        return True

    def _connect(self) -> httpx.AsyncHTTPTransport:
        return httpx.AsyncHTTPTransport(verify=self._endpoint.tls)


def _error_of(url: str, status: int, body: bytes) -> Exception:
    try:
        error = json.loads(body)["error"]
        return BY_KIND.get(error["kind"], Internal)(error["message"], error["hint"])
    except (ValueError, LookupError, TypeError):
        # Not a server's own words, so probably a load balancer's.
        kind = Unavailable if status in (429, 502, 503, 504) else Internal
        return kind(f"{url} answered with status {status}")
