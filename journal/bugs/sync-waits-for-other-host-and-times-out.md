# A command's `sync` is `timed_out` while another host is frozen

**Found by** a review of commands' clocks.

**How it showed.** On Linux 6.1 with runc, a command on a healthy host ran `sync` with a limit of 10 s, while another host of the same machine was frozen with one idle mount. It was `timed_out`, with no time excused.

**Cause.** By reading, `sync` [waits for every mount of the machine](machine-wide-sync-waits-for-frozen-host.md), and a command's clock asks only its own host about its own mount.

**Fix.** The clock looks at the command's threads once a second, as part of [a fixed price for waiting](../price-of-waiting.md). One that is in `sync`, and has not woken between two looks, waits without progress, whoever's mount it waits for.

**What is left.** About the first second is charged. The first version [took other threads for such ones](sleeper-passes-for-sync.md). No test has another lease of the same host in an outage of the store.

**Test.** `test_a_sync_that_waits_for_another_host_is_not_timed_out` in `scenarios/mounts/test_frozen_syncs.py`. It runs in a virtual machine.

**How it ended.** Threads are no longer sampled. Under [one rule](../one-rule-for-time-limits.md), a `sync` that waits in a stall of any lease of its own host stops the clock. The wait for another host on the same machine counts again. For a while its test asserted that, by the analogy of another container's stalled disk under Docker. But a frozen host is forklog's own outage, so the test has its first promise back, as an expected failure.

**What could end it.** Remove the wait: the init could hold each `sync` with a seccomp listener, as it [holds an attach](../whose-doing-an-end-was.md), and call `syncfs` on the container's own mounts. That would also keep one lease's `sync` from saving all the others. It was not tried. With one host on a machine the case does not arise.
