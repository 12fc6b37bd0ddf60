"""A Harbor agent that tries 16 changes to a database at each step, and carries on from the best.

    PYTHONPATH=python/examples harbor run --path TASK --agent tree_search:TreeSearch \\
        --env forklog.harbor:ForklogEnvironment \\
        --max-retries 3 --retry-include RuntimeRequestError

The task's entrypoint starts PostgreSQL, whose table `events` has the columns `c0` to `c15`, and
`query.sql` is to be made fast. Each fork adds one index. A real agent would ask a model for ideas.
"""

import asyncio
import json
import math

from harbor.agents.nop import NopAgent
from harbor.environments.base import BaseEnvironment
from harbor.models.agent.context import AgentContext

from forklog.harbor import ForklogEnvironment
from forklog.search import Checkpoint

DEPTH, WIDTH = 2, 16


async def attempt(fork: ForklogEnvironment, number: int) -> tuple[float, Checkpoint]:
    await fork.exec(f"psql -c 'CREATE INDEX ON events (c{number})'")
    explained = await fork.exec('psql -Atc "EXPLAIN (FORMAT JSON) $(cat query.sql)"')
    cost = math.inf
    if explained.return_code == 0 and explained.stdout:
        cost = json.loads(explained.stdout)[0]["Plan"]["Total Cost"]
    checkpoint = await fork.checkpoint()
    await fork.stop(delete=True)
    return cost, checkpoint


class TreeSearch(NopAgent):
    async def run(
        self, instruction: str, environment: BaseEnvironment, context: AgentContext
    ) -> None:
        assert isinstance(environment, ForklogEnvironment)
        for _ in range(DEPTH):
            # No process is forked, so the entrypoint starts the database again in each fork.
            forks = await environment.fork(WIDTH, entrypoint=True)
            tried = await asyncio.gather(*map(attempt, forks, range(WIDTH)))
            _, best = min(tried, key=lambda it: it[0])
            await environment.restore(best, entrypoint=True)
