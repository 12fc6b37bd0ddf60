"""One rollout step on a container image, from any machine that can reach the servers.

`task.tar` is an image whose user is not root, with a repository in /repo. `agent.deb` installs
`try-fix`, and `tests/run` exits with the number of failures. Apply the result with `git apply -p2`.
"""

import asyncio
from pathlib import Path

import forklog


async def attempt(forks: forklog.AsyncWorkspaces, n: int) -> int:
    while True:
        try:
            try:
                await forks[n].exec("try-fix", str(n), time_limit=600)
                failures = (await forks[n].exec("/tests/run", time_limit=600)).returncode
            except forklog.TimedOut:
                failures = 255
            await forks[n].pause()
            return failures
        except (forklog.Fenced, forklog.Interrupted):  # That was forklog's doing, so start again.
            print("lost", forks[n].host)
            await forks.roll_back(n, forks.parent)


async def step() -> bytes:
    async with forklog.AsyncClient() as client:
        parent = await client.create(await client.import_image("task.tar", refresh_git_index=True))
        async with await client.resume(parent, host="any", ttl=60) as task:
            await task.put("agent.deb", "/tmp/agent.deb")
            (await task.exec("dpkg", "-i", "/tmp/agent.deb", user="root")).check_returncode()
            await task.put("tests", "/tests")  # They belong to root.
        async with await client.spawn(parent, 16, ttl=60) as forks:
            failures = await asyncio.gather(*(attempt(forks, n) for n in range(16)))
        winner = forks[failures.index(min(failures))].session
        print(failures, parent, (await client.merge(winner, into=parent)).applied)
        changes = client.diff(winner, paths=["repo"], patch=True)
        return b"".join([change.patch_bytes or b"" async for change in changes])


Path("fix.patch").write_bytes(asyncio.run(step()))
