# A spawn in one slot

## The problem

A spawn of a parent with unsaved writes took four steps in turn: the parent's pack, its record, the fork,
and the mounts. Only the first two depend on each other. On a busy shard the fork also just missed the slot
after the record's. And each sibling's grant carried the parent's whole tail, which was most of a storm's
bytes.

## The fork follows the staged record

The fork needs the record to come before it in the log. It does not need it to be durable first, since
its own answer waits for everything staged earlier. But it must know that the record has every write
that finished before the fork was asked for.

| option | verdict |
|---|---|
| go on at the parent's next append | Wrong. A background save that was cut before the flush arrived may be on its way. |
| the host puts the record in its answer to the flush | One call fewer, but a second way to append, with its own retries, and the host must still learn that it is durable. |
| the flush has a random ticket, which the record of the next cut brings back | **Kept.** The append is the same call as before, with one more field. |

The ticket is a trailing field of both calls, and not a pair of new calls. So an older host or server
ignores it, the fork waits for the flush's answer as it used to, and there is no fallback to write.

The append stages its record without sending the slot, and wakes the fork, which sends it. If no fork
follows in 10 ms the append sends it itself. A fork that finds a background save under way, with nothing
written since, still waits for that save and then for its own slot.

## Mounts during the commit

The rule allows a host to build the position ahead, and to check it against the grant. Nearly all of a mount's cost is the
kernel's, though, and the same for every lease: a directory, a loop device, the mount and its thread. So the hint only says how many
mounts are coming, and the host makes that many *blanks*, which show nothing. The committed grant gives one its files
and its name. There is then no position to get wrong. Unused blanks go after 2 s, and a host has at most 64.

## Figures

`forklog bench spawn`, 8 cores, three hosts, the `s3` profile. The roofline is the same bytes in bare PUTs, taken between the turns.

Each cell is the p50 in ms of 40 turns, and three figures are three seeds.

| | a small change (goal 60) | 1 MB (goal 100) |
|---|---|---|
| none of these changes | 80, 96, 79 | 144, 147, 129 |
| all but the shared slot | 78 | 122 |
| all but the blanks | 50 | 102 |
| **all** | 40, 44, 56 | 88, 97, 86 |
| roofline | 31, 27, 32 | 76, 77, 82 |

The shared slot gains a PUT, and the blanks 10 to 14 ms. What is left over the roofline, 5 to 24 ms, has four calls in turn, the cut, and giving
sixteen mounts their names.

## Siblings' files once

A `Mount` leaves out a grant's files if the one before it has them, and the hint has no tail. Sixteen siblings
on one host were sent their parent's tail 17 times, and are now sent it once.

On loopback that gains nothing: one server gave 20,000 resumes in 0.97 s with it and 0.92 s without. It is for real links, where a
fork of `bench scale` now sends its 10 KB tail four times and not sixteen.

## Lingering

On a busy shard a caller that commits in a loop is answered just as the next slot leaves, so it always waits for two whole PUTs.
Here one mount runs `fsync` in a loop, and three others of the same shard with pauses of up to 30 ms. Each cell is the p50 in ms of two runs.

| the next slot waits | the loop | the others |
|---|---|---|
| not at all | 64, 66; 65, 65 | 57, 57; 57, 58 |
| one tick of the timer, always | 71, 73 | 64, 61 |
| **up to 5 ms, for groups that came back that soon last time, until they are back** | 54, 57 | 61, 61 |

We first kept the fixed tick, on the word of a prototype on a quicker machine. Here a real host did not come back within it, so it only
slowed everyone. The kept rule is a small gain on the whole, and still far from the one PUT that the loop gets in the simulation. We did not
find out how often the loop misses the 5 ms. A slot does not wait if eight or more transactions for each awaited group would be held up.

## 80,000 resumes

`forklog bench scale --share 8 --servers 1 --commands 0`: 10,000 resumes on one server, with the simulated hosts on the same 8 cores. Three alternate runs.

| | the last is served after, s | residents' p99 over calm |
|---|---|---|
| before these changes | 0.54, 0.54, 0.51 | 1.3, 1.4, 1.3 |
| now | 0.45, 0.40, 0.48 | 1.0, 1.5, 1.5 |
| roofline: four laps of the window, each a commit of 50 ms, after one save | 0.25 | |

The simulated hosts take 0.27 to 0.3 ms of CPU for each resume and its reads, so with `--share 4` they fill the machine. The server's profile is flat: the kernel
21%, HTTP 13%, the runtime 9%, and our own crates 17% in all, with no function of theirs above 1.1%. The window was tried there, one run each, and stays:

| sessions in the window | 20,000 resumes, s | residents' p99 over calm |
|---|---|---|
| 1,536 | 1.20 | 1.3 |
| **3,072** | 0.97 | 2.0 |
| 6,144 | 0.96 | 3.2 |
