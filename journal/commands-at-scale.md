# Commands at a lab's size

## The problem

40,000 leases start 6,000 commands a second, and each answer now waits until its server has confirmed
that it leads. The goal is to add at most 150 ms at p99. And a Python client had 512 connections, one for
each running command.

## The load

`bench scale` runs commands through real clients, servers and hosts, with a schedule of output in place
of the shim. Three in four take 2 to 500 ms and print at their end, 15% also print as they start, 10% are
silent for 1 to 12 s, and one in 200 prints up to 2 MB. Every byte is checked. A command counts in the
period in which it should end: counted by its start, long ones carried the storm into the calm.

## The limit

On a busy shard a confirmation waits for the rest of the slot in flight and then for one more. With the
`s3` profile that is 50 ms at p50 and 126 at p99. A command hides as much of it as its own time, which
leaves 104 ms at p99 for this mix.

| p99 added, ms, at 3,000 commands a second on two servers with few saves; two runs | all | those that print as they start |
|---|---|---|
| at first | 110, 114 | 143, 140 |
| a later GET or slot also answers earlier callers | 109, 110 | 143, 143 |
| and the host is asked again after the confirmation | 89, 94 | 96, 96 |

We expected the first change to cut the tail, and could measure no gain. The tail is probably the slots in
flight, which no GET may overtake. The second works because a command that printed at once took two
confirmed calls in turn, however quick it was. The repeat is only for a small answer with no outcome.

With saves keeping the shards busy, the same rate for each server adds 116 to 120 ms at p99. The whole
6,000 on four servers costs each about a core, with no hot spot in its profile. With the load's generator
that saturates one machine of 8 cores, where three runs gave 137, 239 and 418 ms. During a storm on that
machine commands wait for CPU like everything else, about a second at p99 at half the rate.

Large output is the exception: each 512 KiB is a call with its own confirmation, so p99 is about 300 ms for
those commands. A server could read ahead while it confirms, but reading frees the host's buffer, and the
output would then be lost with the server.

## Thousands of commands in one Python process

| option | verdict |
|---|---|
| raise the limit of open files | It fails under a hard limit, and the trainer's children inherit it. |
| one call that waits for many commands | Each answer would restart all the others, or the API would need a stream. |
| httpx with HTTP/2 | Not measured. It is a second whole client for three calls. |
| `h2` on the event loop, past 448 waiting calls | **Kept.** Smaller programs are as they were, behind any proxy. |

`h2` looks at every open stream when it opens one, so a connection carries 100. Attempts that wait for one
server share a task that watches it, where each had its own that woke every second.
`scripts/many-commands` kept 5,000 commands of 30 s running with 1,024 descriptors, for 18 CPU-s in 40 s.
It added 25 ms to each at p50 and 228 at p99, on a machine that also ran all of them.
