"""One rollout step on a container image, from any machine that can reach the servers.

`task.tar` is an image whose user is not root, with a repository in /repo. `agent.deb` installs
`try-fix`, and `tests/run` exits with the number of failures. Apply the result with `git apply -p2`.
"""

import asyncio
from pathlib import Path

import forklog


async def attempt(fork: forklog.AsyncWorkspace, n: int) -> int:
    try:
        await fork.exec("try-fix", str(n), time_limit=600)
        return (await fork.exec("/tests/run", time_limit=600)).returncode
    except forklog.TimedOut:
        return 255


async def step() -> bytes:
    async with forklog.AsyncClient() as client:
        parent = await client.create(await client.import_image("task.tar", refresh_git_index=True))
        async with await client.resume(parent, host="any", ttl=60) as task:
            await task.put("agent.deb", "/tmp/agent.deb")
            (await task.exec("dpkg", "-i", "/tmp/agent.deb", user="root")).check_returncode()
            await task.put("tests", "/tests")  # They belong to root.
        # If a host is lost, its forks move, and a command that was cut short runs again.
        async with await client.spawn(parent, 16, ttl=60, carry_on=True) as forks:
            failures = await asyncio.gather(*(attempt(fork, n) for n, fork in enumerate(forks)))
        for move in (move for fork in forks for move in fork.moves):
            print("lost", move.from_host)
        winner = forks[failures.index(min(failures))].session
        print(failures, parent, (await client.merge(winner, into=parent)).applied)
        changes = client.diff(winner, paths=["repo"], patch=True)
        return b"".join([change.patch_bytes or b"" async for change in changes])


Path("fix.patch").write_bytes(asyncio.run(step()))
