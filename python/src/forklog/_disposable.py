"""A session that lasts for one trial of Harbor or one sample of Inspect."""

from collections.abc import Mapping
from typing import Self

from .client import AsyncClient
from .workspace import AsyncWorkspace

# Both frameworks may block their event loop for a while, and with it the renewals.
TTL = 600.0
LABEL_BYTES_MAX = 128


class DisposableSession:
    def __init__(self, client: AsyncClient, workspace: AsyncWorkspace) -> None:
        self._client = client
        self.workspace = workspace

    @classmethod
    async def start(cls, base: str, labels: Mapping[str, str], ttl: float = TTL) -> Self:
        """Mounts a new session of `base` on any host of the cluster that `FORKLOG_URL` names."""
        client, session = AsyncClient(), None
        fitted = {
            name: value.encode()[:LABEL_BYTES_MAX].decode(errors="ignore")
            for name, value in labels.items()
        }
        try:
            session = await client.create(base, labels=fitted)
            return cls(client, await client.resume(session, host="any", ttl=ttl))
        except BaseException:
            async with client:
                if session is not None:
                    await client.delete(session, force=True)
            raise

    async def end(self, *, keep: bool = False) -> None:
        """Deletes the session, or pauses it so that it can be looked at or resumed."""
        async with self._client:
            if keep:
                await self.workspace.pause()
            else:
                await self._client.delete(self.workspace.session, force=True)
