"""The scene in which every request of a story arrives again, once the story has moved on."""

import json
import time
from http.client import HTTPException
from itertools import count
from random import Random
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from forklog._config import find_endpoint

from .client import PATIENCE_SECONDS, Refused, fresh_key
from .record import Answer, Compared
from .sessions import Sessions

LATE_COPIES = "a late copy changes nothing"

_NUMBERED = ("create", "resume", "fork", "commit", "delete", "delete-base")


class LateCopies:
    """It speaks HTTP, since no client sends a request again after its answer."""

    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._random = random
        self._endpoint = find_endpoint(None, None, None, None)
        self._opener = build_opener(ProxyHandler({}))
        self._base: str | None = None
        self._name = fresh_key()
        self._answered: list[tuple[str, Answer]] = []

    def play(self) -> None:
        self._base = self._base or self._sessions.import_base(self._random, 8)
        self._clear()
        story = {"late": self._name, "story": fresh_key()}
        self._answered = []
        first, gone = (self._keyed("create", base=self._base, labels=story) for _ in range(2))
        session = first["session"]
        children = self._keyed("fork", **{"from": session}, count=2)["children"]
        for deleted in (gone["session"], children[0]):
            self._ok("delete", session=deleted)
        self._ok("pause", lease=self._keyed("resume", session=session, takeover=True)["lease"])
        saved = {"from": f"{session}@saved", "name": story["story"]}
        self._keyed("commit", **saved)
        self._ok("delete-base", base=story["story"])
        base = self._keyed("commit", **saved)["base"]
        try:
            self._keyed("resume", session=session, takeover=True)
            lease = self._keyed("resume", session=session, takeover=True)["lease"]
            for name, body in self._random.sample(self._answered, len(self._answered)):
                self._send(name, body)
            left = self._list(story)
            expected = {"sessions": sorted([session, children[1]]), "base": [base], "leases": []}
            found = {
                "sessions": sorted(about["session"] for about in left),
                "base": [str(self._insist("show-base", base=story["story"])[1].get("base"))],
                # A fault may end the last lease, but nothing may grant another.
                "leases": list({it["holder"]["lease"] for it in left if it["holder"]} - {lease}),
            }
            self._sessions.record(Compared(LATE_COPIES, f"{story}", expected, found))
        finally:
            self._insist("delete-base", base=base)
        self._clear()

    def _clear(self) -> None:
        for about in self._list({"late": self._name}):
            self._ok("delete", session=about["session"], force=True)

    def _list(self, labels: dict[str, str]) -> list[Answer]:
        page = self._ok("list", labels=labels)
        found: list[Answer] = page["sessions"]
        while page.get("next"):
            page = self._ok("list", labels=labels, after=page["next"])
            found += page["sessions"]
        return found

    def _keyed(self, name: str, /, **body: object) -> Answer:
        return self._ok(name, **body, key=fresh_key())

    def _ok(self, name: str, /, **body: object) -> Answer:
        sent, answer = self._insist(name, **body)
        if "error" in answer:
            raise Refused(f"{name} {body}: {answer}")
        self._answered.append((name, sent))
        return answer

    def _insist(self, name: str, /, **body: object) -> tuple[Answer, Answer]:
        """The copy that got a definite answer, and that answer."""
        deadline, series = time.monotonic() + PATIENCE_SECONDS, Random().getrandbits(52)
        for number in count():
            if name in _NUMBERED:
                body["attempt"] = {"series": series, "number": number, "oldest_awaited": number}
            answer = self._send(name, body)
            if answer.get("error", {}).get("kind") != "unavailable":
                return body, answer
            if time.monotonic() > deadline:
                break
            time.sleep(0.2)
        raise Refused(f"{name} {body} stayed unavailable")

    def _send(self, name: str, body: Answer) -> Answer:
        url = f"{self._random.choice(self._endpoint.urls)}/v1/{name}"
        headers = {"Authorization": f"Bearer {self._endpoint.token.current()}"}
        answer: Answer
        try:
            try:
                reply = self._opener.open(Request(url, json.dumps(body).encode(), headers), None, 5)
            except HTTPError as refusal:
                reply = refusal
            with reply:
                answer = json.load(reply)
        except (OSError, HTTPException, ValueError):
            answer = {"error": {"kind": "unavailable"}}
        return answer
