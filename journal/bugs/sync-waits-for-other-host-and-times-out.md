# A command's `sync` is `timed_out` while another host is frozen

**Found by** a review of commands' clocks.

**How it showed.** On Linux 6.1 with runc, a command on a healthy host ran `sync` with a limit of 10 s, while another host of the same machine was frozen with one idle mount. It was `timed_out`, with no time excused.

**Cause.** By reading, `sync` [waits for every mount of the machine](machine-wide-sync-waits-for-frozen-host.md), and a command's clock asks only its own host about its own mount.

**Fix.** The clock looks at the command's threads once a second, as part of [a fixed price for waiting](../price-of-waiting.md). One that is in `sync`, and has not woken between two looks, waits without progress, whoever's mount it waits for.

**What is left.** About the first second is charged. The first version [took other threads for such ones](sleeper-passes-for-sync.md). No test has another lease of the same host in an outage of the store.

**Test.** `test_a_sync_that_waits_for_another_host_is_not_timed_out` in `scenarios/mounts/test_frozen_syncs.py`. It runs in a virtual machine.

**How it ended.** Threads are no longer sampled. Under [one rule](../one-rule-for-time-limits.md), a `sync` that waits in a stall of any lease of its own host stops the clock. The wait for another host on the same machine counts again. For a while its test asserted that, by the analogy of another container's stalled disk under Docker. But a frozen host is forklog's own outage, so the test has its first promise back, as an expected failure.

**What could end it.** Remove the wait: the init could hold each `sync` with a seccomp listener, as it [holds an attach](../whose-doing-an-end-was.md), and call `syncfs` on the container's own mounts. That would also keep one lease's `sync` from saving all the others. It was not tried. With one host on a machine the case does not arise.

**The second fix.** We did not build that. A signal with a handler withdraws a held call until the listener has taken it, and `sync` returns no error, so it would then return having saved nothing. That trades a wrong score for a loss.

Instead each of root's hosts rewrites a small locked file in `/run/forklog-hosts` ten times a second, which says whether a stall is holding a `syncfs` of its own. A file that is stale but locked is a frozen host's. Only while a neighbour is silent in either way does a command's clock look for a descendant in `sync`, and the host then counts that lease as stalled. No program can silence a neighbour, so this buys no time, which the sampling of threads did. The test now also demands that the command exits 0, and that a sleeper beside it gains nothing.

**The third fix.** A `sync` while no command was running, or by a daemon that an earlier `enter` had left, was still no stall, since no clock had it for a descendant. So the search has moved to the host. Each lease's shim and sandboxes greet with a pidfd, and each has a `/proc` of just its own processes, which a thread of the host's reads while a neighbour is silent. That thread takes a twentieth of a core at most. To read the machine's whole `/proc` would have cost every host the processes of all the others. `test_a_daemons_sync_that_waits_for_another_host_is_a_stall` has both daemons, and failed before.

About the first second of the wait still counts, as any does, and more on a host with hundreds of leases, which was not measured. Hosts in containers see each other only if they share that directory.
