"""Moves a workspace to a new lease between its turns, for the client and for every adapter.

Each call of a workspace passes through `Mover.call`, which notes what the call has made known, and
holds it back while a move is under way. A move is one `roll-back` that keeps the session, so its
id, its checkpoints and its `diff` stay good. This says what it knows, and the cluster decides.
"""

from __future__ import annotations

import asyncio
import contextlib
import contextvars
import dataclasses
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING, Any, TypeVar

from ._config import key_or_fresh
from ._exec import AsyncProcess
from ._history import History, Kind, Known, Send
from ._notices import Notice
from ._output import OneTry
from ._queue import GIVEN_UP
from ._servers import Silence
from ._stalls import ON_DELAY, Delay, Stalls
from .errors import Fenced, ForklogError, Interrupted, Invalid, TimedOut, Unavailable, Usage, afresh
from .models import LeftBehind, Move, Moved, Point

if TYPE_CHECKING:
    from .workspace import AsyncWorkspace

T = TypeVar("T")

# A command that has been cut short three times may be what kills its hosts.
REPEATS_MAX = 2
# It bounds the tries of a call that had not begun, or that changes nothing.
TRIES_MAX = 8
# A move that finds no room is tried again after ever longer pauses, in which turns go ahead.
RETRY_FIRST, RETRY_MAX = 0.5, 8.0
# How soon an idle workspace that could not move is looked at again. Its processes may have ended.
LOOK_AGAIN_AFTER = 2.0
# A lease lapses at most this long after its host timeout.
LAPSE_DELAY_MAX = 16.0
# A lease that has ended for any other cause was meant to.
CAUSES_OF_MOVES = ("drained", "host_lost", "failed", "rolled_back")

# Set while a move readies its new lease, whose calls must not wait for that same move.
_SETTLING = contextvars.ContextVar("_SETTLING", default=False)
_log = logging.getLogger("forklog")


@dataclasses.dataclass(frozen=True)
class Key:
    text: str
    is_given: bool
    """If not, its caller learns it only from an `Unavailable`."""

    @staticmethod
    def of(given: str | None) -> Key:
        return Key(key_or_fresh(given), given is not None)


@dataclasses.dataclass(eq=False)
class _Call:
    kind: Kind
    key: Key | None
    listener: OneTry | None
    repeats: int = 0
    is_abandoned: bool = False
    """A move has replaced its lease, so whatever it returns is void."""
    scope: asyncio.Timeout | None = None
    saved: Known | None = None
    """What the save that `carry_on` has added to it found."""


@dataclasses.dataclass
class _Undertaking:
    """A move that has begun. One that got no answer may yet commit, so it is taken up again."""

    move_within: Callable[[float | None], Awaitable[Moved]]
    tries: dict[_Call, Send]
    """Those that were under way. None returns before the cluster has decided."""
    is_second_try: bool = False
    """Whether it replaces a lease whose start has not finished."""
    failure: Unavailable | None = None


class Mover:
    def __init__(self, workspace: AsyncWorkspace, *, carry_on: bool, is_new: bool) -> None:
        """A lease that is not `is_new` may have been used already, under the same key."""
        self.carry_on = carry_on
        self.moves: list[Move] = []
        self.on_move: Callable[[Move, str, float], Awaitable[None]] | None = None
        """Readies a new lease, before any waiting call goes on. It is also given the old lease,
        and the seconds of that one's stalls."""
        self.while_saving: Callable[[], AbstractContextManager[object]] | None = None
        """With it, a command's save for `carry_on` is a call of its own, and all run in this."""
        self._handles: list[tuple[str, AsyncProcess]] = []
        self._workspace = workspace
        self._history = History(workspace.lease, self._at_mount() if is_new else Known())
        self._calls: dict[_Call, Send] = {}
        # The commands whose callers may come back for their outcomes.
        self._open_keys: set[str] = set()
        self._pinned: str | None = None
        self._notice: Notice | None = None
        self._silence: Silence | None = None
        self._looking: asyncio.Task[None] | None = None
        self._moving: asyncio.Task[None] | None = None
        self._failure: Exception | None = None
        self._unanswered: _Undertaking | None = None
        self._refusal: str | None = None
        # Each refusal costs a commit, so it asks seldom while surveys find what they found then.
        self._refused: LeftBehind | None = None
        self._refused_until = 0.0
        self._is_active = self._has_warned = self._is_pausing = self._is_stopped = False
        self._next_look = self._next_try = 0.0
        self._backoff = RETRY_FIRST
        self._given_up = asyncio.Event()
        if carry_on:
            self.activate()

    @property
    def host(self) -> str:
        return self._workspace.host

    @property
    def is_moving(self) -> bool:
        return self._moving is not None

    @property
    def lease(self) -> str:
        return self._workspace.lease

    @property
    def session(self) -> str:
        return self._workspace.session

    def activate(self) -> None:
        """Until a workspace has run a command, its lease may be meant for another process."""
        if not self._is_active and not self._is_stopped:
            self._is_active = True
            self._workspace._client._notices.add(self)

    def pin(self, reason: str) -> None:
        """The lease is used in a way that this cannot see, so it never moves."""
        self._pinned = self._pinned or reason

    def note_handle(self, lease: str, process: AsyncProcess) -> None:
        """Its output is on that lease's host until its caller has read it."""
        self._handles = [*self._open_handles(), (lease, process)]

    def knows_of_services(self) -> bool:
        """Whether starting the lease's services would tell it nothing new."""
        left = self._known.left_behind
        return left is None or bool(left.services)

    async def stop(self) -> None:
        """Returns once the workspace has the last lease that it will ever have."""
        self._is_stopped = True
        self._workspace._client._notices.discard(self)
        if self._looking is not None:
            self._looking.cancel()
        await self._leave_queue()

    async def pause(self, send: Callable[[str], Awaitable[T]]) -> T:
        """A lease that turns out to be lost is replaced first, so its session ends up saved."""
        self._is_pausing = True
        try:
            await self._leave_queue()
            if self._failure is not None:
                return await send(self._workspace.lease)
            return await self.call(Kind.PAUSE, send)
        finally:
            await self.stop()

    async def _leave_queue(self) -> None:
        if self._moving is not None:
            self._given_up.set()
            await asyncio.wait([self._moving])

    def hear(self, notice: Notice | None) -> None:
        self._notice = notice
        self._note_silence()
        is_free = not self._moving and (self._looking is None or self._looking.done())
        is_due = time.monotonic() >= max(self._next_look, self._next_try)
        # A restart is told only once.
        is_due |= notice is Notice.RESTARTED
        if notice is not None and is_free and is_due and self._is_active and not self._is_stopped:
            self._looking = self._in_background(self._look())

    async def call(
        self,
        kind: Kind,
        send: Callable[[str], Awaitable[T]],
        *,
        key: Key | None = None,
        listener: OneTry | None = None,
    ) -> T:
        """Gives `send` the lease to use, and again if a move has voided its first try."""
        if _SETTLING.get():
            return await send(self._workspace.lease)
        try:
            result = await self._send_until_it_counts(_Call(kind, key, listener), send)
        except (Invalid, TimedOut):
            await self._finish_turn(kind)
            raise
        await self._finish_turn(kind)
        return result

    async def outlasts(self, lease: str, failure: ForklogError) -> bool:
        """Tells a caller that has used `lease` by itself whether another has taken its place."""
        with contextlib.suppress(ForklogError):
            if self._workspace.lease == lease and isinstance(failure, Fenced):
                await self._replace_lost(lease)
            await self._settle(None)
        if self._workspace.lease == lease:
            self._explain(failure)
        return self._workspace.lease != lease

    # The life of one call.

    async def _send_until_it_counts(self, call: _Call, send: Callable[[str], Awaitable[T]]) -> T:
        tries = 0
        while True:
            await self._await_turn(call)
            # A refusal here has sent nothing, so all that is known of the new lease stays good.
            if call.listener is not None:
                call.listener.begin()
            tries += 1
            with self._entering(call), self._excusing_delays(call):
                try:
                    result = await self._try(call, send)
                except Exception as failure:
                    if not call.is_abandoned and tries < TRIES_MAX:
                        await self._recover(call, failure)
                    await self._settle(call.key)
                    if not call.is_abandoned:
                        self._explain(failure)
                        raise
                else:
                    await self._settle(call.key)
                    if not call.is_abandoned:
                        self._note_return(call, result)
                        return result

    async def _finish_turn(self, kind: Kind) -> None:
        if kind in (Kind.COMMAND, Kind.PUT):
            await self._keep_checkpoint()
            if not self._has_obstacle():
                self._next_look = 0.0
                self.hear(self._notice)

    async def _await_turn(self, call: _Call) -> None:
        """A command that starts on a draining host may be cut short, so the move comes first."""
        await self._settle(call.key)
        if call.kind is Kind.COMMAND and not self._calls:
            if self._notice and not self._has_obstacle() and time.monotonic() >= self._next_try:
                await self._look(trusts_known=True)
                await self._settle(call.key)
            await self._keep_checkpoint()
            await self._settle(call.key)

    async def _settle(self, key: Key | None) -> None:
        """No call starts or returns while a move may commit, as one that got no answer may."""
        if self._unanswered is not None and not self._is_stopped:
            self._start(self._unanswered)
        await self._await_move()
        if self._unanswered and self._unanswered.failure and not self._is_stopped:
            failure = afresh(self._unanswered.failure)
            failure.key = None if key is None else key.text
            raise failure

    async def _await_move(self) -> None:
        while (moving := self._moving) is not None:
            began = time.monotonic()
            try:
                await asyncio.shield(moving)
            finally:
                _note_delay(time.monotonic() - began, Delay.QUEUED)
        if self._failure is not None:
            raise afresh(self._failure)

    @contextlib.contextmanager
    def _entering(self, call: _Call) -> Iterator[None]:
        self._calls[call] = self._history.begin(call.kind, call.key.text if call.key else None)
        call.is_abandoned = False
        try:
            yield
        except BaseException as failure:
            # A move that has voided the call also undoes whatever it did.
            if not call.is_abandoned:
                self._note_return(call, failure)
            raise
        finally:
            del self._calls[call]

    @contextlib.contextmanager
    def _excusing_delays(self, call: _Call) -> Iterator[None]:
        """A try that a move voids counts as a wait for room, and no process felt its failures."""
        outer, held, is_over = ON_DELAY.get(), Stalls(), False
        if outer is None or not self._is_active:
            yield
            return
        began, queued = time.monotonic(), 0.0
        may_move = call.kind is not Kind.COMMAND or self.carry_on

        def note(seconds: float, delay: Delay) -> None:
            nonlocal queued
            if delay is Delay.QUEUED or not may_move or (is_over and not call.is_abandoned):
                queued += seconds
                outer(seconds, delay)
            elif not is_over:
                held.add(seconds)

        token = ON_DELAY.set(note)
        try:
            yield
        finally:
            ON_DELAY.reset(token)
            is_over = True
            if call.is_abandoned:
                outer(max(time.monotonic() - began - queued, 0), Delay.QUEUED)
            elif held.seconds:
                outer(held.seconds, Delay.FAILING)

    async def _try(self, call: _Call, send: Callable[[str], Awaitable[T]]) -> T:
        try:
            async with asyncio.timeout(None) as call.scope:
                lease, call.saved = self._workspace.lease, None
                result = await send(lease)
                # A host that died between the two would leave a call that had returned unsaved.
                if self.carry_on and call.kind is Kind.PUT:
                    call.saved = await self._save(lease, self._known.left_behind)
                elif self.carry_on and self.while_saving and isinstance(result, Usage):
                    call.saved = await self._save(lease, None)
                return result
        finally:
            call.scope = None

    def _note_return(self, call: _Call, result: object) -> None:
        if isinstance(result, BaseException):
            call.saved = None
        answer = call.saved or Known(result if isinstance(result, Point) else None)
        if isinstance(result, Usage):
            answer = call.saved or Known(result.checkpoint, result.left_behind)
            self._notice = Notice.DRAINING if result.draining else self._notice
        key, is_open = call.key, isinstance(result, Unavailable)
        self._history.end(self._calls[call], answer, keeps_key=is_open or not key or key.is_given)
        if key and is_open and call.kind is Kind.COMMAND:
            self._open_keys.add(key.text)
        elif key and isinstance(result, Usage | AsyncProcess | Interrupted):
            self._open_keys.discard(key.text)

    async def _keep_checkpoint(self) -> None:
        """With `carry_on`, makes one if a change has left none. The next call meets any failure."""
        known, lease = self._known, self._workspace.lease
        is_whole = known.checkpoint is not None and known.left_behind is not None
        is_busy = self._moving or self._unanswered or self._has(Kind.COMMAND) or self._has(Kind.PUT)
        if is_whole or is_busy or not self.carry_on or self._why_pinned():
            return
        sent, answer = self._history.begin(Kind.READ), Known()
        try:
            with contextlib.suppress(ForklogError):
                saved = await self._save(lease, known.left_behind)
                answer = saved if self._known is known else answer
        finally:
            self._history.end(sent, answer)

    async def _save(self, lease: str, left: LeftBehind | None) -> Known:
        """The survey comes first, since a process may write just before it ends."""
        client = self._workspace._client
        with (self.while_saving or contextlib.nullcontext)():
            left = left or await client._survey(lease)
            return Known(await client.sync(lease), left)

    # Asking to move.

    async def _look(self, *, trusts_known: bool = False) -> None:
        """Acts on a notice. Calls go ahead meanwhile, unless it asks to move."""
        workspace, begun = self._workspace, self._history.changes
        lease, left = workspace.lease, self._known.left_behind if trusts_known else None
        with contextlib.suppress(ForklogError):
            if self._unanswered is not None:
                self._start(self._unanswered)
            elif self._notice is not Notice.DRAINING:
                await self._replace_lost(lease, is_awaited=trusts_known or bool(self._calls))
            elif not self._calls and not self._is_pausing:
                try:
                    left = left or await workspace._client._survey(lease)
                except Fenced:
                    # Whoever has paused it may have meant to, so only a new turn brings it back.
                    if trusts_known:
                        await self._replace_lost(lease)
                    self._next_look = math.inf
                    return
                if self._history.changes == begun and workspace.lease == lease and not self._calls:
                    self._history.known = self._known.surveyed(left)
                    self._next_look = time.monotonic() + LOOK_AGAIN_AFTER
                    if not self._has_obstacle():
                        self._begin()

    async def _recover(self, call: _Call, failure: Exception) -> None:
        """Asks for a move if one could take the failure back."""
        if not self._is_active or (self._is_pausing and call.kind is not Kind.PAUSE):
            return
        if isinstance(failure, Fenced):
            with contextlib.suppress(ForklogError):
                await self._replace_lost(self._workspace.lease)
        elif isinstance(failure, Interrupted) and failure.code != "killed":
            # A move that is under way may yet be refused, and does not know of this.
            await self._await_move()
            if self.carry_on and call.kind is Kind.COMMAND and not call.is_abandoned:
                self._begin(is_interrupted=True)

    async def _replace_lost(self, lease: str, *, is_awaited: bool = True) -> None:
        """Only a call that waits for it brings back a lease that anybody may have paused."""
        found = await self._workspace._client.show_lease(lease)
        causes = CAUSES_OF_MOVES if is_awaited else ("host_lost",)
        is_lost = found.silent or (found.ended and found.ended.cause in causes)
        if self._workspace.lease == lease and is_lost:
            self._begin()

    def _begin(self, *, is_interrupted: bool = False) -> None:
        """From here until the move has ended, no call starts and none returns."""
        is_taken = self._moving or self._unanswered or self._failure
        if is_taken or self._is_stopped or not self._is_active:
            return
        reason = self._why_pinned()
        if any(it.repeats >= REPEATS_MAX for it in self._calls):
            reason = f"a command has been cut short {REPEATS_MAX + 1} times"
        if reason is not None:
            self._note_refusal(f"{self.session} cannot move: {reason}")
            return
        under_way = "put" if self._has(Kind.PUT) else "nothing"
        under_way = "command" if self._has(Kind.COMMAND) else under_way
        self._start(self._undertake("interrupted" if is_interrupted else under_way, self._calls))

    def _undertake(self, under_way: str, tries: dict[_Call, Send]) -> _Undertaking:
        checkpoint, left = self._known.checkpoint, self._known.left_behind
        unnoticed = {
            "carry_on": self.carry_on,
            "under_way": under_way,
            "left_behind": left and left.model_dump(),
            "checkpoint": checkpoint and checkpoint.position,
        }
        return _Undertaking(self._workspace._new_move(unnoticed), dict(tries))

    def _note_refusal(self, refusal: str) -> None:
        if self._notice is Notice.DRAINING and not self._has_warned:
            _log.warning("%s is draining, and %s", self.host, refusal)
            self._has_warned = True
        self._refusal = refusal

    # Carrying a move out.

    def _start(self, undertaking: _Undertaking) -> None:
        self._given_up, self._unanswered = asyncio.Event(), None
        self._moving = self._in_background(self._move(undertaking))

    async def _move(self, undertaking: _Undertaking) -> None:
        old = self._workspace.lease
        GIVEN_UP.set(self._given_up)
        _SETTLING.set(True)
        try:
            for tries in itertools.count():
                if await self._ready(
                    *await self._commit(undertaking), may_retry=tries < REPEATS_MAX
                ):
                    break
                # No call has had that lease, so the same files go to another host.
                undertaking = self._undertake("command" if self.carry_on else "nothing", {})
                undertaking.is_second_try = True
        except asyncio.CancelledError:
            self._failure = Fenced(f"lease {old} was lost, and its move was given up")
        except Exception as failure:
            if undertaking.failure is not None:
                self._unanswered = undertaking
            elif not isinstance(failure, ForklogError):
                self._failure = failure
            elif self._workspace.lease == old and not undertaking.is_second_try:
                self._stay(failure)
            else:
                # Any other kind would pass for a fault in the next call's own arguments.
                self._failure = Fenced(f"lease {old} has ended, and its move failed: {failure}")
                self._failure.__cause__ = failure
        finally:
            self._moving = None
            # A frozen host would keep these waiting for ever.
            for call in self._calls:
                if call.is_abandoned and call.scope is not None and not call.scope.expired():
                    call.scope.reschedule(0)

    def _stay(self, refusal: ForklogError) -> None:
        """A healthy lease goes on working, and the calls on any other fail by themselves."""
        now, left = time.monotonic(), self._known.left_behind
        if refusal.code == "obstacle":
            self._note_refusal(refusal.message)
        elif not isinstance(refusal, Fenced):
            self._refusal = f"{self.session} cannot move: {refusal.message}"
        if refusal.code == "obstacle" and left and _findings(left) != LeftBehind():
            self._refused, self._refused_until = _findings(left), now + RETRY_MAX
            self._next_look = now + LOOK_AGAIN_AFTER
        else:
            self._next_try, self._backoff = now + self._backoff, min(2 * self._backoff, RETRY_MAX)

    async def _commit(self, undertaking: _Undertaking) -> tuple[Move, str, float]:
        workspace, began = self._workspace, time.monotonic()
        old, host = workspace.lease, workspace.host
        # A session that has nowhere to go is better off paused where it was.
        patience = workspace._client._servers.timeout if self._is_pausing else None
        undertaking.failure = None
        try:
            moved = await undertaking.move_within(patience)
        except Unavailable as failure:
            undertaking.failure = failure if failure._queued is None else None
            raise
        cut = [it for it in undertaking.tries if it.kind is Kind.COMMAND and moved.repeats]
        self._void(undertaking.tries, moved)
        for call in cut:
            call.repeats += 1
        self._notice, self._has_warned, self._refusal, self._refused = None, False, None, None
        self._next_look, self._backoff, self._silence = 0.0, RETRY_FIRST, None
        move = Move(
            cause=moved.cause,
            from_host=host,
            to_host=workspace.host,
            lease=workspace.lease,
            checkpoint=Point(session=workspace.session, position=workspace.position),
            repeated_commands=sum(it.listener is None or it.listener.can_begin for it in cut),
            restarted_services=moved.left_behind.services,
            seconds=round(time.monotonic() - began, 3),
        )
        self.moves.append(move)
        _log.log(logging.WARNING if cut else logging.INFO, "%s has moved: %s", old, move)
        return move, old, moved.outage_seconds

    def _void(self, tries: dict[_Call, Send], moved: Moved) -> None:
        """A drain may have saved a `put`, so only a call that still waits may send that again."""
        undone = [
            sent
            for call, sent in tries.items()
            if call in self._calls or call.kind is Kind.COMMAND or moved.cause != "drained"
        ]
        self._history.go_on(
            self._workspace.lease, self._at_mount(moved.left_behind.services), undone
        )
        self._open_keys.clear()
        for call in self._calls:
            call.is_abandoned = True

    async def _ready(self, move: Move, old: str, stalled: float, *, may_retry: bool) -> bool:
        """Starts what the new lease needs, or returns `False` if its host is lost meanwhile."""

        async def start() -> None:
            await self._workspace._give_service_changes()
            if self.on_move is not None:
                await self.on_move(move, old, stalled)

        async def has_lost_host() -> bool:
            with contextlib.suppress(Unavailable):
                found = await self._workspace._client.show_lease(move.lease)
                cause = found.ended and found.ended.cause
                return may_retry and (found.silent or cause in ("drained", "host_lost"))
            return False

        starting = asyncio.create_task(start())
        try:
            while not (await asyncio.wait([starting], timeout=LOOK_AGAIN_AFTER))[0]:
                if self._notice is Notice.UNHEARD and await has_lost_host():
                    return False
            if starting.exception() and await has_lost_host():
                return False
            starting.result()
            return True
        finally:
            starting.cancel()
            await asyncio.gather(starting, return_exceptions=True)

    # Small parts.

    def _note_silence(self) -> None:
        """A caller that allows its host a long silence means its calls to wait as long."""
        workspace = self._workspace
        if self._notice is not Notice.UNHEARD or workspace.host_timeout is None:
            self._silence = None
        elif self._silence is None:
            self._silence = Silence(time.monotonic() + workspace.host_timeout + LAPSE_DELAY_MAX)
            workspace._client._servers.silences[workspace.lease] = self._silence

    def _at_mount(self, services: Sequence[str] = ()) -> Known:
        start = Point(session=self._workspace.session, position=self._workspace.position)
        return Known(start, LeftBehind(services=list(services)))

    @property
    def _known(self) -> Known:
        return self._history.known

    def _has(self, kind: Kind) -> bool:
        return any(it.kind is kind for it in self._calls)

    def _has_obstacle(self) -> bool:
        """Whether the cluster has lately refused it for what it is still known to have."""
        left, is_recent = self._known.left_behind, time.monotonic() < self._refused_until
        return left is not None and is_recent and _findings(left) == self._refused

    def _open_handles(self) -> list[tuple[str, AsyncProcess]]:
        own = self._workspace.lease
        return [(lease, it) for lease, it in self._handles if lease == own and it._is_open]

    def _why_pinned(self) -> str | None:
        if self._open_handles() or self._open_keys:
            return self._pinned or "a command's outcome has yet to be read"
        return self._pinned

    def _explain(self, failure: Exception) -> None:
        is_gone = isinstance(failure, Unavailable) and self._notice is Notice.UNHEARD
        is_lost = is_gone or isinstance(failure, Fenced | Interrupted if self.carry_on else Fenced)
        if isinstance(failure, ForklogError) and self._refusal is not None and is_lost:
            failure.message += f"; {self._refusal}"
            failure.args = (failure.message, failure.hint)

    def _in_background(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Its calls are charged to no caller, and its failure may never be taken."""
        task = asyncio.create_task(work, context=contextvars.Context())
        task.add_done_callback(lambda it: it.cancelled() or it.exception())
        self._workspace._client._servers.cancel_at_close(task)
        return task


def _findings(left: LeftBehind) -> LeftBehind:
    return left.model_copy(update={"commands": 0})


def _note_delay(seconds: float, delay: Delay) -> None:
    if (on_delay := ON_DELAY.get()) is not None:
        on_delay(seconds, delay)
