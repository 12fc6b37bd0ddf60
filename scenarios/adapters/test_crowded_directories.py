"""No directory can keep a download from ending."""

from adapters.test_harbor_scores import TASK, add_task, agent
from harness import Cluster, promise
from harness.labs import harbor_trial, reward_of


def test_files_that_are_left_out_end_a_walk_too(cluster: Cluster) -> None:
    add_task(cluster, "test -e /tmp/saved")
    body = """
        import forklog._copies
        forklog._copies.LIVE_BYTES_MAX = 1 << 20
        await environment.exec("cd /work; mkfifo $(seq 300)")
        sync = environment.workspace.sync
        async def noted_sync():
            del environment.workspace.sync
            await environment.exec("touch /tmp/saved")
            return await sync()
        environment.workspace.sync = noted_sync
        await environment.download_dir("/work", "copy")
        vars(environment.workspace).pop("sync", None)"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    promise(reward_of(trial) == 1, trial["exception_info"])
