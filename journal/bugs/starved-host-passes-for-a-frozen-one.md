# Load on a host passed for a stall

**Found by** `test_harbor_gives_the_rewards_that_plain_runc_gives` on a starved machine. It voided 4 of 32 trials for "outages kept it waiting for 2.1 s", with no fault. Nothing said which stall that had been.

**Cause.** We starved a host for 3 s, with `SCHED_IDLE` beside four spinners, and got about 3 s of stall in seven runs of seven, in two ways.

| starved | it passed for |
|---|---|
| the thread that counts stalls | a frozen host, since its look came a second late |
| only the runtime | a silent store, whose answer lay unread in a socket |

A program can cause the second by keeping its mount busy, and so could void its zero. We cannot say which of them the four trials met, or whether it was their server that starved.

**Fix.** The thread subtracts the time for which the kernel says that it waited for a core, which a stopped or frozen thread does not do. The runtime's lateness is taken off every silence, so a silence now needs ten of the runtime's own ticks. A refusal still counts by the wall clock.

The host now logs `leases are stalled` and `a stall has ended`, with the cause: `Silent(StoreReads)` or another service, `HostStoodStill`, `AnotherHostHeldSync` or `CutHeldCalls`. The adapters' error says how much was at the servers and how much on the hosts.

**Test.** `test_a_starved_host_counts_no_stall`. The Harbor test also passed in one run on two cores beside twelve spinners. The old code was not run so.

**Still so.** A machine that is out of memory stops the thread in page faults, for up to 3.4 s in one accident, and that is a stall. So is a server or a store that is starved.

Neither is a wrong answer in itself. For those seconds forklog really served nobody, a starved server sends what a frozen one does, and a limit that ran on would blame the command. It would be one if a program could cause it. So `test_a_program_that_thrashes_at_its_limits_causes_no_stall` reads 128 MiB in loops with 48 MiB of memory and one core, beside four loops of saves, and meets no stall. A lease has one save under way at a time, so it cannot starve a server either. Containers whose limits add up to more than the machine can, together, and so can a program in a sandbox with no limits. The default `capacity` allows that, and a cap on the cgroup that all of a host's containers share could prevent it, so it is a known issue. It has no expected failure, since we did not make a whole machine thrash.
