"""Moves a workspace to a new lease between its turns, for the client and for every adapter.

Each call of a workspace passes through `Mover.call`, which notes what the call has made known, and
holds it back while a move is under way. `_move_rule` decides. A move is one `roll-back` that keeps
the session, so its id, its checkpoints and its `diff` stay good.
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

from . import _move_rule
from ._exec import AsyncProcess
from ._history import History, Kind, Known, Send
from ._move_rule import Plan, Refusal
from ._notices import Notice
from ._queue import GIVEN_UP
from ._servers import Silence
from ._stalls import ON_DELAY, Delay, Stalls
from .errors import Fenced, ForklogError, Interrupted, Invalid, TimedOut, Unavailable, Usage, afresh
from .models import LeftBehind, Move, Point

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

# Set while a move readies its new lease, whose calls must not wait for that same move.
_SETTLING = contextvars.ContextVar("_SETTLING", default=False)
_log = logging.getLogger("forklog")


@dataclasses.dataclass(eq=False)
class _Call:
    kind: Kind
    repeats: int = 0
    is_abandoned: bool = False
    """A move is replacing its lease, so whatever it now returns is void."""
    scope: asyncio.Timeout | None = None
    saved: Known | None = None
    """What the save that `carry_on` has added to it found."""


@dataclasses.dataclass
class _Undertaking:
    """A move that has begun. One that got no answer may yet commit, so it is taken up again."""

    plan: Plan
    move_within: Callable[[float | None], Awaitable[None]]
    repeated: int
    is_needed: bool
    """Whether the old lease is past using."""
    failure: Unavailable | None = None


class Mover:
    def __init__(self, workspace: AsyncWorkspace, *, carry_on: bool, is_new: bool) -> None:
        """A lease that is not `is_new` may have been used already, under the same key."""
        self.carry_on = carry_on
        self.moves: list[Move] = []
        self.on_move: Callable[[Move], Awaitable[None]] | None = None
        """Readies a new lease, before any waiting call goes on."""
        self.on_leaving: Callable[[], Awaitable[object]] | None = None
        """Has the last word with a healthy lease, while calls wait."""
        self.while_saving: Callable[[], AbstractContextManager[object]] | None = None
        """With it, a command's save for `carry_on` is a call of its own, and all run in this."""
        self._handles: list[tuple[str, AsyncProcess]] = []
        self._workspace = workspace
        self._history = History(workspace.lease, self._at_mount() if is_new else Known())
        self._calls: set[_Call] = set()
        # The commands whose callers may come back for their outcomes.
        self._open_keys: set[str] = set()
        self._pinned: str | None = None
        self._notice: Notice | None = None
        self._silence: Silence | None = None
        self._looking: asyncio.Task[None] | None = None
        self._moving: asyncio.Task[None] | None = None
        self._failure: Exception | None = None
        self._unanswered: _Undertaking | None = None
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
        if notice is not None and is_free and is_due and self._is_active and not self._is_stopped:
            self._looking = self._in_background(self._look())

    async def call(
        self, kind: Kind, send: Callable[[str], Awaitable[T]], *, key: str | None = None
    ) -> T:
        """Gives `send` the lease to use, and again if a move has voided its first try."""
        if _SETTLING.get():
            return await send(self._workspace.lease)
        try:
            result = await self._send_until_it_counts(_Call(kind), send, key)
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
            await self._await_move()
        if self._workspace.lease == lease:
            self._explain(failure)
        return self._workspace.lease != lease

    # The life of one call.

    async def _send_until_it_counts(
        self, call: _Call, send: Callable[[str], Awaitable[T]], key: str | None
    ) -> T:
        tries = 0
        while True:
            await self._await_turn(call.kind, key)
            tries += 1
            with self._entering(call, key) as sent, self._excusing_delays(call):
                try:
                    result = await self._try(call, send)
                except _Abandoned:
                    await self._await_move()
                except (Fenced, Interrupted, Unavailable) as failure:
                    if not await self._recover(call, failure, may_retry=tries < TRIES_MAX):
                        raise
                else:
                    self._note_return(call, sent, result)
                    return result

    async def _finish_turn(self, kind: Kind) -> None:
        if kind in (Kind.COMMAND, Kind.PUT):
            await self._keep_checkpoint()
            if not self._has_obstacle():
                self._next_look = 0.0
                self.hear(self._notice)

    async def _await_turn(self, kind: Kind, key: str | None) -> None:
        """A command that starts on a draining host may be cut short, so the move comes first."""
        await self._await_move()
        if self._unanswered is not None and not self._is_stopped:
            self._start(self._unanswered)
            await self._await_move()
        if kind is Kind.COMMAND and not self._calls and self._unanswered is None:
            if self._notice and not self._has_obstacle() and time.monotonic() >= self._next_try:
                await self._look(trusts_known=True)
            await self._keep_checkpoint()
            await self._await_move()
        # No call is sent while a move that got no answer may commit under it.
        if self._unanswered and self._unanswered.failure and not self._is_stopped:
            failure = afresh(self._unanswered.failure)
            failure.key = key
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
    def _entering(self, call: _Call, key: str | None) -> Iterator[Send]:
        sent, call.is_abandoned = self._history.begin(call.kind, key), False
        self._calls.add(call)
        try:
            yield sent
        except BaseException as failure:
            # A move that has voided the call also undoes whatever it did.
            if not call.is_abandoned:
                self._note_return(call, sent, failure)
            raise
        finally:
            self._calls.discard(call)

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
        except Exception:
            if not call.is_abandoned:
                raise
        else:
            if not call.is_abandoned:
                return result
        finally:
            call.scope = None
        raise _Abandoned

    def _note_return(self, call: _Call, sent: Send, result: object) -> None:
        answer = call.saved or Known(result if isinstance(result, Point) else None)
        if isinstance(result, Usage):
            answer = call.saved or Known(result.checkpoint, result.left_behind)
            self._notice = Notice.DRAINING if result.draining else self._notice
        key = result.key if isinstance(result, Unavailable | AsyncProcess) else None
        self._history.end(sent, answer, key)
        if call.kind is Kind.COMMAND and isinstance(result, Unavailable) and key:
            self._open_keys.add(key)
        elif sent.key and isinstance(result, Usage | AsyncProcess | Interrupted):
            self._open_keys.discard(sent.key)

    async def _keep_checkpoint(self) -> None:
        """With `carry_on`, makes one if a change has left none. The next call meets any failure."""
        known, lease = self._known, self._workspace.lease
        is_whole = known.checkpoint is not None and known.left_behind is not None
        is_busy = self._moving or self._has(Kind.COMMAND) or self._has(Kind.PUT)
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

    # Deciding to move.

    async def _look(self, *, trusts_known: bool = False) -> None:
        """Acts on a notice. Calls go ahead meanwhile, unless it decides to move."""
        workspace, begun = self._workspace, self._history.changes
        lease, left = workspace.lease, self._known.left_behind if trusts_known else None
        with contextlib.suppress(ForklogError):
            if self._unanswered is not None:
                if not self._moving:
                    self._start(self._unanswered)
            elif self._notice is Notice.UNHEARD:
                is_awaited = trusts_known or bool(self._calls)
                if await self._replace_lost(lease, only_if_silent=not is_awaited) is not None:
                    self._next_look = time.monotonic() + LOOK_AGAIN_AFTER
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
                    self._leave(left)

    def _leave(self, left: LeftBehind) -> None:
        self._history.known = self._known.surveyed(left)
        if reason := self._why_pinned() or _move_rule.obstacle(left, carry_on=self.carry_on):
            if not self._has_warned:
                _log.warning(
                    "%s is draining, and %s cannot move: %s", self.host, self._name, reason
                )
            self._has_warned, self._next_look = True, time.monotonic() + LOOK_AGAIN_AFTER
        else:
            self._begin(Plan("drained", left), is_needed=False)

    async def _recover(self, call: _Call, failure: ForklogError, *, may_retry: bool) -> bool:
        """Says whether to send the call again. If not, `failure` has been told why."""
        lease, reason = self._workspace.lease, None
        if not self._is_active or (self._is_pausing and call.kind is not Kind.PAUSE):
            return False
        if not may_retry:
            pass
        elif isinstance(failure, Fenced):
            with contextlib.suppress(ForklogError):
                reason = await self._replace_lost(lease)
        elif isinstance(failure, Interrupted) and self.carry_on and failure.code != "killed":
            has_commands = self._has(Kind.COMMAND)
            plan = _move_rule.from_checkpoint(
                self._known, "interrupted", carry_on=True, has_commands=has_commands
            )
            reason = self._begin(plan) if call.kind is Kind.COMMAND else None
        if call.is_abandoned:
            await self._await_move()
            return True
        self._explain(failure, reason)
        return False

    async def _replace_lost(self, lease: str, *, only_if_silent: bool = False) -> str | None:
        """Begins a move if the lease is lost and the rule allows it, or gives the reason not to."""
        found = await self._workspace._client.show_lease(lease)
        is_lost = found.silent or (found.ended and not only_if_silent)
        if self._workspace.lease != lease or not is_lost:
            return None
        has_commands, has_puts = self._has(Kind.COMMAND), self._has(Kind.PUT)
        return self._begin(
            _move_rule.after_loss(
                self._known,
                found,
                carry_on=self.carry_on,
                has_commands=has_commands,
                has_puts=has_puts,
            )
        )

    def _begin(self, plan: Plan | Refusal, *, is_needed: bool = True) -> str | None:
        """From here until the move has ended, no call starts and none returns."""
        if isinstance(plan, Refusal):
            return plan.reason and (self._why_pinned() or plan.reason)
        is_taken = self._moving or self._unanswered or self._failure
        if is_taken or self._is_stopped or not self._is_active:
            return None
        cut = [it for it in self._calls if it.kind is Kind.COMMAND and plan.repeats]
        if any(it.repeats >= REPEATS_MAX for it in cut):
            return f"a command has been cut short {REPEATS_MAX + 1} times"
        if reason := self._why_pinned():
            return reason
        for call in self._calls:
            call.is_abandoned, call.repeats = True, call.repeats + (call in cut)
        self._history.void()
        move_within = self._workspace._new_move(plan.checkpoint or self._workspace.lease)
        self._start(_Undertaking(plan, move_within, len(cut), is_needed))
        return None

    # Carrying a move out.

    def _start(self, undertaking: _Undertaking) -> None:
        self._given_up, self._unanswered = asyncio.Event(), None
        self._moving = self._in_background(self._move(undertaking))

    async def _move(self, undertaking: _Undertaking) -> None:
        workspace, old = self._workspace, self._workspace.lease
        GIVEN_UP.set(self._given_up)
        _SETTLING.set(True)
        try:
            for tries in itertools.count():
                if await self._ready(
                    await self._commit(undertaking), may_retry=tries < REPEATS_MAX
                ):
                    break
                # No call has had that lease, so the same files go to another host.
                plan = dataclasses.replace(undertaking.plan, cause="host_lost")
                move_within = workspace._new_move(self.moves[-1].checkpoint)
                undertaking = _Undertaking(plan, move_within, repeated=0, is_needed=True)
        except asyncio.CancelledError:
            self._failure = Fenced(f"lease {old} was lost, and its move was given up")
        except Exception as failure:
            if undertaking.failure is not None:
                self._unanswered = undertaking
            elif not undertaking.is_needed:
                # If the old lease has ended meanwhile, its next call finds that out.
                self._next_try = time.monotonic() + self._backoff
                self._backoff = min(2 * self._backoff, RETRY_MAX)
            elif isinstance(failure, ForklogError):
                # Any other kind would pass for a fault in the next call's own arguments.
                self._failure = Fenced(f"lease {old} has ended, and its move failed: {failure}")
                self._failure.__cause__ = failure
            else:
                self._failure = failure
        finally:
            self._moving = None
            # A frozen host would keep these waiting for ever.
            for call in self._calls:
                if call.is_abandoned and call.scope is not None and not call.scope.expired():
                    call.scope.reschedule(0)

    async def _commit(self, undertaking: _Undertaking) -> Move:
        workspace, plan, began = self._workspace, undertaking.plan, time.monotonic()
        old, host = workspace.lease, workspace.host
        # A session that has nowhere to go is better off where it is.
        patience = workspace._client._servers.timeout if self._is_pausing else None

        async def ask(seconds: float | None) -> None:
            undertaking.failure = None
            try:
                await undertaking.move_within(seconds)
            except Unavailable as failure:
                undertaking.failure = failure if failure._queued is None else None
                raise

        if not undertaking.is_needed and undertaking.failure is None and self.on_leaving:
            await self.on_leaving()
        try:
            await ask(patience if undertaking.is_needed else 0)
        except ForklogError:
            # The new host may have gone only after the commit that ended the old lease.
            found = None if undertaking.is_needed else await workspace._client.show_lease(old)
            if not (found and found.ended and found.ended.cause in ("rolled_back", "drained")):
                raise
            undertaking.is_needed = True
            await ask(patience)
        undertaking.is_needed = True
        self._history.go_on(workspace.lease, self._at_mount(plan.left_behind.services))
        self._notice, self._has_warned = None, False
        self._next_look, self._backoff, self._silence = 0.0, RETRY_FIRST, None
        move = Move(
            cause=plan.cause,
            from_host=host,
            to_host=workspace.host,
            lease=workspace.lease,
            checkpoint=Point(session=workspace.session, position=workspace.position),
            repeated_commands=undertaking.repeated,
            restarted_services=plan.left_behind.services,
            seconds=round(time.monotonic() - began, 3),
        )
        self.moves.append(move)
        level = logging.WARNING if undertaking.repeated else logging.INFO
        _log.log(level, "%s has moved: %s", old, move)
        return move

    async def _ready(self, move: Move, *, may_retry: bool) -> bool:
        """Starts what the new lease needs, or returns `False` if its host is lost meanwhile."""

        async def start() -> None:
            await self._workspace._give_service_changes()
            if self.on_move is not None:
                await self.on_move(move)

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

    @property
    def _name(self) -> str:
        return self._workspace.session

    def _has(self, kind: Kind) -> bool:
        return any(it.kind is kind for it in self._calls)

    def _has_obstacle(self) -> bool:
        """What is not known is none, since a survey can tell."""
        left = self._known.left_behind
        return left is not None and _move_rule.obstacle(left, carry_on=self.carry_on) is not None

    def _open_handles(self) -> list[tuple[str, AsyncProcess]]:
        own = self._workspace.lease
        return [(lease, it) for lease, it in self._handles if lease == own and it._is_open]

    def _why_pinned(self) -> str | None:
        if self._open_handles() or self._open_keys:
            return self._pinned or "a command's outcome has yet to be read"
        return self._pinned

    def _explain(self, failure: ForklogError, reason: str | None = None) -> None:
        is_gone = isinstance(failure, Unavailable) and self._notice is Notice.UNHEARD
        is_lost = isinstance(failure, Fenced) and failure.cause in ("drained", "host_lost")
        if reason is None and (is_gone or is_lost):
            plan = _move_rule.from_checkpoint(
                self._known, "", carry_on=self.carry_on, has_commands=self._has(Kind.COMMAND)
            )
            reason = self._why_pinned() or (plan.reason if isinstance(plan, Refusal) else None)
        if reason is not None:
            failure.message += f"; {self._name} cannot move: {reason}"
            failure.args = (failure.message, failure.hint)

    def _in_background(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Its calls are charged to no caller, and its failure may never be taken."""
        task = asyncio.create_task(work, context=contextvars.Context())
        task.add_done_callback(lambda it: it.cancelled() or it.exception())
        self._workspace._client._servers.cancel_at_close(task)
        return task


class _Abandoned(Exception):
    """A move has voided this try of a call."""


def _note_delay(seconds: float, delay: Delay) -> None:
    if (on_delay := ON_DELAY.get()) is not None:
        on_delay(seconds, delay)
