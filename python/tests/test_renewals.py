"""The client's renewals, against servers that only note what they are asked."""

import asyncio
from collections import Counter

import pytest
from rig import PATIENCE

from forklog._renewals import BATCH_MAX, Renewals


class Servers:
    count = 2

    def __init__(self, frozen):
        self.frozen = frozen
        self.renewals = Counter()
        self.asked = asyncio.Event()

    async def ask(self, server, name, body):
        assert name == "renew-many"
        assert len(body["leases"]) <= BATCH_MAX
        if server == self.frozen:
            await asyncio.Event().wait()
        self.renewals.update(body["leases"])
        self.asked.set()
        named = set(body["leases"])
        return {"ended": list(named & {"ended"}), "unavailable": list(named & {"stuck"})}


@pytest.mark.parametrize("frozen", [0, 1])
def test_neither_a_frozen_server_nor_a_stuck_lease_holds_up_the_rest(frozen):
    async def main():
        servers, living = Servers(frozen), [str(n) for n in range(2 * BATCH_MAX)]
        renewals = Renewals(servers)
        for lease in ["ended", "stopped", "stuck", *living]:
            renewals.start(lease, ttl=1)
        renewals.stop("stopped")
        async with asyncio.timeout(PATIENCE):
            while min(servers.renewals[lease] for lease in ["stuck", *living]) < 2:
                servers.asked.clear()
                await servers.asked.wait()
        await renewals.close()
        assert (servers.renewals["ended"], servers.renewals["stopped"]) == (1, 0)
        assert len(asyncio.all_tasks()) == 1

    asyncio.run(main())
