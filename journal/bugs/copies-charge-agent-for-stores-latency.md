# Harbor's copies charged the agent for the store's latency

**Found by** the independent test of the clients.

**How it showed.** An agent with 10 s downloaded 200 MB. It got 1 with no latency, and a valid 0 on the `s3` profile.

**Cause.** Each piece waits for the store, and no host sees that as a wait in its mount.

**Fix.** A copy counts as latency, which a limit leaves out up to its [grace](harbor-limits-count-ordinary-latency.md). It does not while a command of the trial runs, or a loop that fetches logs would buy a computation time. The first version counted only each full 100 ms, and so nothing of a small file.

**Test.** `test_a_copy_counts_as_latency_unless_a_command_runs_beside_it` in `scenarios/adapters/test_live_downloads.py`.

**Cost.** The time that a copy would take under Docker is left out too.
