# The adapters lose a write whose fsync has returned

**Found by** the independent test of the clients.

**How it showed.** Under mini-swe-agent, `dd conv=fsync` exited 0, the host was killed, and the next resume had none of its 40 MiB.

**Cause.** The adapters' default was [`background`](../background-fsync.md). No score was wrong, but users reach a trial's session through `--no-delete`, `.workspace` and forks.

**Fix.** The default is `wait`. Alone, that would charge the store's latency to limits that were set for a local disk, so the frameworks' limits now run by a clock of the trial's own (`_clock.py`).

The host already kept a clock for each probed lease. It now watches the shim's processes, and reports the time that `excuses.rs` would excuse. The client counts that while a command of the trial is under way, so a daemon that saves buys no time to think. Of forks that wait side by side it takes the longest wait. Harbor's limits for the start, the setup, the agent, the verifier and a command are taken over. Inspect's are put off. The waits for an entrypoint and for a health check use the same count.

**Cost.** Each `fsync` takes a trip to the store. A limit inside the task, such as `timeout 8`, cannot be put off, and nor can SWE-ReX's own or the retries of a Harbor `healthcheck`: such tasks need `background`. The report comes twice a second, so a limit can end that much early. As with a command's own limit, a command that sleeps beside a daemon that saves gains time. The host looks at each trial's threads once a second, and four times while it waits.

**Test.** `scenarios/adapters/test_waits_for_forklog.py`.
