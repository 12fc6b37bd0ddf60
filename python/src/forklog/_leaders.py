"""Remembers which server leads each shard, so that calls about a lease need not be passed on.

A server that has passed a call on names the leader in its answer. That is only a hint: any server
still takes any call, and only an address that the caller has given is ever used.
"""

from collections.abc import Collection

HEADER = "forklog-leader"


class Leaders:
    def __init__(self, urls: Collection[str]) -> None:
        self._urls = urls
        # A shard is in hexadecimal, as in the id of a lease.
        self._by_shard = dict[str, str]()
        # Other servers may go on naming a leader that this machine cannot reach, and each call to
        # it would cost its caller the time that it takes to find a server silent.
        self._silent = set[str]()

    def of(self, lease: object) -> str | None:
        if not self._by_shard or not isinstance(lease, str):
            return None
        return self._by_shard.get(lease.partition("-")[2].partition("-")[0])

    def learn(self, header: str | None) -> str | None:
        """Returns the leader's address if it must answer a trial before it is used again."""
        shard, _, url = (header or "").partition(" ")
        if url in self._silent:
            return url
        if url in self._urls and shard.isdecimal():
            self._by_shard[f"{int(shard):x}"] = url
        return None

    def forget(self, url: str, *, has_answered: bool) -> None:
        """Call it when a call to `url` has failed."""
        self._by_shard = {shard: it for shard, it in self._by_shard.items() if it != url}
        if not has_answered:
            self._silent.add(url)

    def note_answer(self, url: str) -> None:
        self._silent.discard(url)
