# One rule for the lapse of a lease

## Problem

A live host could lose its leases, and with them its unsynced writes, in three ways that an independent test showed on real processes.

| trigger | result at ab8ae9a4 | cause |
|---|---|---|
| a stall of 7 s behind a firewall that rejects | 10 of 10 lost, after 5.2 to 7.0 s | a reset was taken for a closed port, and so for a kill |
| a stall of 7 s in a cut, just before a sign was due | 4 of 6 lost | the 8 s ran from the last heartbeat, and not from the sign |
| a cut, and writes to the store held for 6 s | lost | a sign had 4 s |

A fourth fault named the wrong cause: 18 of 64 leases of a restarted host ended as `failed`.

These were one fault. The verdict was the conjunction of timers in five modules: a term of 7 s for each lease, 4 s for a sign, 8 s for a stall unless the port was vacant, four trial writes, and an answer within 3 s. Each had been added to mend one case while keeping "8 s for a killed host", and nobody could say what their sum allowed. No test could either, since each read the clock and did its own I/O.

## Options

| option | false verdicts | a dead host's callers wait | |
|---|---|---|---|
| mend each timer | the third ends. The first cannot, since a reset and a kill look alike | 8 to 10 s | a sixth special case |
| only proof ends a lease: a new run, or `--takeover` | none | for ever, if the machine has vanished | trainers roll back on `fenced`, and a preempted machine gives no proof |
| **one timeout, counted from when a sign was due** | only after a whole timeout of silence | 12 s, or 24 after a cut | chosen |

The choice gives up the short cut for a killed host. That short cut was the first loss.

## Design

`forklog-liveness` holds the host's schedule of signs and the server's `HostFailureDetector`. Events and the time go in, and a status and the wanted probes come out. The server's part only does what it is told. These parts were not obvious:

- **Silence has its own clock.** It advances by one second for each check of the store that succeeds, a write and a listing together. So "only while the server could have heard" needs no case for an outage, a slow store or a short freeze. The last eight must be unbroken, since a host's requests can still be stuck when an outage ends. Starting the whole count again would be simpler, but one failure in a few minutes would then keep a long timeout from ever running out.
- **The listing is part of the check.** Otherwise a server whose listings fail could miss a sign that a peer then deletes.
- **Signs are read each second while any host relies on them.** A sign counts from when it is first read. The old survey ran only around a missed sign, so its lag grew to 6 s, and 12 + 8 + 6 is over 24.
- **A stored sign counts even if a heartbeat has overtaken it.** The host begins no sign until the last is stored. So with writes of 6 s and one heartbeat that slips through, the next sign with a higher number comes after 12 s. This was found by reasoning, and has a test.
- **Every answer names its run,** in a wrapper that the router puts round all replies and refusals of a host. Wrapping the request would have hidden each call's name from the buffers' budget and from the proofs of the store. A field in the error would have left successes anonymous.
- **Hosts are probed only for a caller.** Probes of every overdue host would add to the overload that makes hosts overdue. They begin 7 s after the last claim, so the 1.5 s of the last one are over when the timeout is.

## What failed

- **The first draft made a false verdict of its own.** "Its live host has not claimed it" compared the host's last heartbeats with the lease's last claim. A leader forgets claims after a minute, so a minute into a cut those old heartbeats seemed to have left the lease out. The property tests missed it, since their leader never forgot. Three tests of the simulation caught it. Only heartbeats that are still coming count now.
- **It also took a predecessor for a successor.** Runs are random numbers. A server that had last called a host before its restart, and had not heard it since, would have found the new run's leases lapsed as soon as it came to lead them. An answer now counts only if it was asked for since the leader took office. This was found by reading.
- **Eight checks were not always eight seconds.** An independent test stalled a cut-off host as an outage of the store ended, and it lost its leases after 6.1 s. The first check had begun in the outage, and eight span only seven seconds. A host now has 8 s from the end of any check that was slow or followed a failure. The property tests had let the host's writes through whatever the store did to the server.
- **A woken server waited for a whole timeout of its own.** Only a server that had never heard the host asked its peers, so a freeze of 4 s kept a dead host's callers for 22 s in that test. Any server that has missed part of the silence asks now.
- **The rule alone did not end the slow writer's loss.** We had taken the 4 s for its only cause. On real processes the host still lost its lease 33 s into the cut, because the store's client gives a write up after 5 s, and so no try ever arrived. One try at a time now waits as long as any timeout, and its rivals keep the usual limit.

## Cost

In the simulation, from the fault until a command has run on another host, over 30 seeds:

| | before, median and worst | now |
|---|---|---|
| killed | 6.9 and 7.7 s | 10.8 and 11.6 s |
| frozen | 8.8 and 9.5 s, over 400 seeds | 10.9 and 11.7 s |
| killed after a cut of over 30 s, until `fenced`, 8 seeds | 8.6 to 15.8 s | 8.9 to 20.0 s |

The earlier figures are from the entries that set them. A host that goes silent costs each server about 16 writes and listings, where it was about 7. Each reply of a host is copied once more at each end.

## What is left

A host that is silent for its whole timeout looks dead, whatever the reason. That includes a cut-off host whose very first sign takes longer to store, as [the slow writer's entry](bugs/slow-writer-is-taken-for-dead.md) proves. And if [every server keeps restarting](bugs/restarting-server-keeps-dead-hosts-leases.md), none has listened for a timeout.

The detector takes a timeout for each lease, which `--host-timeout` sets. [carrying-on](carrying-on.md) says how the adapters use it.

The 12 s leave about one second for the last check of the store, the listing and the commit, which follow each other. With 800 ms added to every request, an independent test heard `fenced` after 12.2 to 14.9 s. That is open. Making the listing beside the last check would save one of the three.
