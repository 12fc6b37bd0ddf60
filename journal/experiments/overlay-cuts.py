"""Times `sync` of one changed file beside four kinds of process, on both file systems.

Run it with a cluster that has runc or crun and a busybox image named `img`.
"""

import asyncio
import statistics
import time

import forklog

BESIDE = {
    "nothing": "exit",
    "a sleeper": "sleep 999",
    "a busy loop": "while :; do :; done",
    "a busy writer": "while :; do echo > /busy; done",
}


async def main() -> None:
    async with forklog.AsyncClient() as client:
        for name, script in BESIDE.items():
            leases = {}
            for kind in ["fuse", "overlay"]:
                session = await client.create("img", sealed=True, file_system=kind)
                leases[kind] = await client.resume(session, host="host-0")
                await leases[kind].exec("sh", "-c", f"setsid sh -c '{script}' > /dev/null 2>&1 &")
            took: dict[str, list[float]] = {kind: [] for kind in leases}
            for _ in range(15):
                for kind, lease in leases.items():
                    await lease.exec("sh", "-c", "echo line >> /file")
                    began = time.monotonic()
                    await lease.sync()
                    took[kind].append((time.monotonic() - began) * 1e3)
            for kind, lease in leases.items():
                all = sorted(took[kind])
                print(f"{name:14} {kind:8} p50 {statistics.median(all):.0f} worst {all[-1]:.0f} ms")
                await lease.pause()


asyncio.run(main())
