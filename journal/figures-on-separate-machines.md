# The storm, the rollout and 80,000 resumes on separate machines

[performance.md](../docs/performance.md) has the tables. This entry has what they rest on, and what they showed.

## Rooflines

| figure | how it follows |
|---|---|
| a rollout's child, 1.4× overlayfs | 22,000 requests, 10,000 inodes and 62,000 pages at [FUSE's own prices](cost-of-a-request.md#what-is-left), and a container |
| a warm storm's child, 1.5×; a search, 2× | [the same prices](other-data-paths.md#what-fuse-must-cost) |
| the warm storm's p99, 0.9 of the floor | 1.5 times overlayfs's 0.9 s, and two PUTs, over the floor's 1.55 s |
| cold over warm, 1.1 | three more round trips |
| 80,000 resumes, 0.5 s | the [window](forks-in-one-slot.md#80000-resumes) gives a server about 45,000 a second, and one commit comes first |

So the rollout's goal of 1.25× is below what one FUSE mount for each lease can reach on a full host. The gap that is left
above 1.4× is mostly in the search, at five times the rival's.

## The warm storm did not get faster

The `spawn` went from 0.24–0.29 s to 0.15 s at the median, and from 0.6–1.0 s to 0.2–0.3 at p99. A child's CPU stayed at 0.5 s,
and hosts are short of CPU throughout, so the median child is ready only 0.1 s sooner. What gained in `bench rollout`, one thread for a
search and a cheaper command, is not on this storm's path.

## Three storms in nine had a tail of 5 to 6 s

The released build's four had none, so we suspected the one new thing that could starve a request: a mount's thread
[at idle priority](idle-hosts.md#starvation). Taking `CAP_SYS_NICE` from a host turns that off, with the same binary.

| warm storms | p99, s | the slowest host had it on in |
|---|---|---|
| ten, with it on for the even hosts | 2.2–4.1 | six |
| seven, with it on for the odd hosts | 2.9–4.3 | all seven, of which five were one host |

That looked like guilt, and the second row may yet be. But `/proc/stat` then showed that the hypervisor was taking 20 s from that one host for
each 32 s that it got. The next two losers, at 15 and 6 s, had each been slowest three times or more,
with the priority on and with it off, and most hosts lost about 1 s or less. Two of the three long tails were on a host with three or four times the
usual number of TCP timeouts. So we left the priority on. We have not shown that it is harmless in a storm: that needs machines that keep their time.

This also shows a hole in [placement](placement.md#hosts-of-unlike-speed-and-the-last-groups). A host measures its speed in CPU time, which does not count what
is stolen. The host that lost most had measured the median power at its start. The fullest host had 30 to 40, where it
used to have 32, and neither benchmark shows a gain from placing by power. Counting stolen time is the next thing to try.

## Old against new on one quiet machine

`bench storm --scale full --hosts 4 --parents 4 --no-baseline --gap 2` on 32 cores, three alternate runs, p99 in seconds:

| | cold | the first warm | the second | CPU-s a warm child |
|---|---|---|---|---|
| `3345043` | 3.10, 1.86, 2.67 | 1.29, 1.53, 1.62 | 1.38, 1.59, 1.51 | 0.49–0.53 |
| `50d4982` | 1.81, 1.46, 1.44 | 1.56, 1.30, 1.32 | 1.40, 1.39, 1.35 | 0.44–0.54 |

The old build's third run waited 70 s for the hypervisor. No long tail showed here. Two things got slower. A `sync` with nothing to save
takes a GET, which is the price of [a final `fenced`](fenced-is-final.md), and an agent pays it at most steps. The large save takes a fifth longer, and
we have not found why. It may only be that the stand-in now applies a write within its latency, or that the call waits for that same GET.

## A wide store

Behind eight stand-ins the baseline's warm p99 is 2.5 to 2.8 s, against 6.6 to 8.5 behind one. It still spends 0.5 to 0.7 s saving and 0.6 to 0.8 s
fetching at the median, so a wider store might help it further. It has forklog's placement, and yet a shorter tail, since its hosts have less CPU to lose.

## 80,000 resumes

Twelve generators of 8 cores served the storm in under a second, where nine had needed 1.7 s with the released build and servers of 4 cores. We did not run that build on
these machines, so the gain is not all the code's. In the third run two generators had not yet reported when the next began. Two more runs are left out, because two and three
generators were not ready at the appointed second. The others then finished in 0.5 to 0.8 s, and one in 1.4.

Commands beside the storm nearly double its time. We have not profiled the servers under both.
