"""A server's death disturbs no command of SWE-ReX's."""

import pytest

from adapters.test_swe_rex import add_image
from harness import TRIGGER, Cluster, known_issue, promise
from harness.labs import in_lab


@known_issue(
    harm="other",
    text="A server's death fails the command that SWE-ReX is running through it, so that its trial"
    " has no score.",
)
@pytest.mark.usefixtures("ahead_of_others")
def test_a_command_outlasts_a_servers_restart(cluster: Cluster) -> None:
    add_image(cluster)
    program = f"""
        import asyncio, forklog, os, subprocess
        from forklog.swe_rex import ForklogDeployment
        from swerex.runtime.abstract import Command

        async def trial(client):
            deployment = ForklogDeployment("task", network="none")
            await deployment.start()
            script = "touch /begun; until [ -e /go ]; do sleep 0.1; done; echo done"
            command = Command(command=script, shell=True, timeout=120)
            running = asyncio.create_task(deployment.runtime.execute(command))
            (lease,) = [it.holder.lease async for it in client.sessions() if it.holder]
            await client.exec(lease, "sh", "-c", "until [ -e /begun ]; do sleep 0.1; done")
            for action in ["kill", "restart"] * {TRIGGER}:
                words = [os.environ["FORKLOG_BIN"], "cluster", action, "server-0"]
                await asyncio.to_thread(subprocess.run, words, check=True)
            await client.exec(lease, "touch", "/go")
            try:
                return (await running).stdout
            except forklog.Unavailable as failure:
                return str(failure)

        async def main():
            async with forklog.AsyncClient(timeout=120) as client:
                return await trial(client)

        answer = asyncio.run(main())"""
    promise((answer := in_lab(cluster, program)) == "done\n", answer)
