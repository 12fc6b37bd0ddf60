"""Makes the session that takes the place of a child which is rolled back."""

from __future__ import annotations

import contextlib
from collections.abc import Iterable, Mapping
from copy import deepcopy
from typing import TYPE_CHECKING

from .errors import Invalid, NotFound, Trimmed
from .models import Point, SessionInfo

if TYPE_CHECKING:
    from .client import AsyncClient, SessionOptions


class Replays:
    """It serves the children of one `spawn`, and those that have replaced them."""

    def __init__(
        self,
        client: AsyncClient,
        parent: Point,
        children: Iterable[str],
        labels: Mapping[str, str],
        options: SessionOptions,
    ) -> None:
        self._client, self._parent = client, parent
        self._labels, self._options = dict(labels), deepcopy(options)
        self._known = set(children)
        # The positions that have the same files share one list.
        self._copies: dict[Point, list[Point]] = {}
        for child in sorted(self._known):
            self.note_copy(parent, Point(session=child, position=parent.position))

    def note_copy(self, original: Point, copy: Point) -> None:
        self._known.add(copy.session)
        if copy not in self._copies:
            self._copies[copy] = self._copies.setdefault(original, [original])
            self._copies[copy].append(copy)

    async def labels_for(self, lost: str, checkpoint: Point) -> dict[str, str] | None:
        """The child's present labels, or `None` if they have been deleted with it."""
        # After a restart the list has the first children, and the checkpoint may be a successor's.
        if checkpoint.session not in self._known:
            with contextlib.suppress(NotFound):
                found = await self._client.show(checkpoint.session)
                if await self._is_successor(found, lost):
                    return found.labels
        with contextlib.suppress(NotFound):
            return (await self._client.show(lost)).labels
        return None

    async def _is_successor(self, session: SessionInfo, lost: str) -> bool:
        """Whether a line of forks leads to it from the start of `lost`.

        The number of its start is not enough, since the children of other spawns share that.
        """
        while (parent := session.parent) and parent.position == self._parent.position:
            if parent.session == lost:
                return True
            session = await self._client.show(parent.session)
        return False

    async def make(
        self, lost: str, checkpoint: Point, labels: Mapping[str, str] | None, key: str
    ) -> str:
        """A session that nobody holds, with the checkpoint's files and no other labels."""
        failures = []
        for copy in self._copies_of(checkpoint, lost):
            try:
                given = self._labels if labels is None else labels
                session = await self._replay(lost, copy, given, f"{key}/{copy}")
                break
            except (NotFound, Trimmed) as failure:
                failures.append(failure)
        else:
            raise failures[0]
        if labels is not None:
            inherited = (await self._client.show(session)).labels.keys() - labels.keys()
            if inherited:
                await self._client.label(session, dict.fromkeys(inherited), key=f"{key}/labels")
        return session

    def _copies_of(self, point: Point, lost: str) -> list[Point]:
        """The lost child's own comes first, since a fork of that inherits no other's labels."""
        copies = self._copies.get(point, [point])
        return sorted(copies, key=lambda it: (it.session != lost, it != point))

    def _start_of(self, session: SessionInfo) -> Point | None:
        """Where it began, if it is a child. A replacement begins at the same number as they do."""
        parent = session.parent
        if parent is None or session.session == self._parent.session:
            return None
        is_child = session.session in self._known or parent.position == self._parent.position
        return Point(session=session.session, position=parent.position) if is_child else None

    async def _replay(
        self, lost: str, checkpoint: Point, labels: Mapping[str, str], key: str
    ) -> str:
        """Forks a child's start and fast-forwards that to `checkpoint`, if there are steps between.

        A fast-forward keeps every time and inode number, so the files are those of a plain fork.
        """
        client = self._client
        found = await client.show(checkpoint.session)
        start = self._start_of(found) or checkpoint
        if start == checkpoint or checkpoint.position < found.oldest:
            return await self._fork(checkpoint, labels, key)
        with contextlib.suppress(Trimmed):
            return await self._fast_forward(start, checkpoint, labels, key)
        # The parent, or a sibling, may still have the files of its start.
        for other in self._copies_of(self._parent, lost):
            with contextlib.suppress(NotFound, Trimmed):
                session = await self._fast_forward(other, checkpoint, labels, f"{key}/other")
                if await anext(client.diff(session, since=checkpoint), None) is None:
                    return session
                await client.delete(session)
                break
        message = f"the start of {checkpoint.session} is gone, so its diff would lack steps"
        raise Trimmed(message, f"`spawn` {checkpoint} instead")

    async def _fast_forward(
        self, start: Point, checkpoint: Point, labels: Mapping[str, str], key: str
    ) -> str:
        session = await self._fork(start, labels, key)
        try:
            if not (await self._client.merge(checkpoint, session, key=f"{key}/merge")).applied:
                raise Invalid(f"{checkpoint} conflicts with its own start", "`spawn` it instead")
        except (Invalid, NotFound, Trimmed):
            await self._client.delete(session)
            raise
        return session

    async def _fork(self, at: Point, labels: Mapping[str, str], key: str) -> str:
        (session,) = (await self._client.fork(at, labels=labels, key=key, **self._options)).children
        self.note_copy(at, Point(session=session, position=at.position))
        return session
