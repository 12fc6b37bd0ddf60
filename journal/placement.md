# Placement

## The problem

The cluster gave each session to the host with the fewest, so the 16 children of a fork went to 16
hosts, and each of those fetched the parent's data. Nobody asked which hosts had the base. On 16
separate machines, putting four siblings on a host by hand had cut the median child's reading from
1.3 s to 0.3 or 0.4 s.

## What was built

- **Groups.** Siblings go to hosts four at a time. No host gets more than half of one call's sessions
  while another has room, so one death costs a fork of 16 a quarter of its children, and never all.
- **Bases.** A heartbeat names the last 16 bases that its host mounted. A host that has the base wins
  if it has at most three more sessions than the emptiest. That is less than one group on purpose: a
  storm ends when its fullest host does, so a cached base may break ties but must not pile groups up.
- **Capacity.** Hosts were ranked by the share of `--capacity` that is taken, so that machines of different
  sizes filled evenly. They now go by [power](#hosts-of-unlike-speed-and-the-last-groups) too.

Servers do not see each other's grants until hosts report them, up to 2 s later. They used to break
ties by lot. They now walk one ring of hosts, each from its own point, so that their remainders fall
on different hosts. With two servers, 48 hosts and 27 children to a host, the fullest had 32. A host also
reports early when it has lost four sessions. Otherwise those that happened to report first after a
storm would get the whole of the next.

Not built: grouping children that are forked first and resumed one by one. The server would have to
remember recent placements by root, and could not tell whether it was putting a whole fork on one host.

## How many siblings to a host

Four was first chosen from the measurement above. One machine could not confirm it, since loopback
makes a fetch nearly free. These are warm storms on 16 machines of 8 cores, with 432 children and a
floor of 1.55 s. Each row is three or four storms.

| placement | p50, s | p99, s | CPU-s a child | fullest host |
|---|---|---|---|---|
| groups of 4 | 2.27 | 2.7–3.1 | 0.63 | 28 |
| groups of 8 | 1.70 | 2.6–3.4 | 0.49 | 32, and once 40 |
| groups of 8, one beside the parent, grants announced (kept) | 1.68 | 2.3–2.6 | 0.48 | 32 |

A group costs the two hosts about 1.2 CPU-seconds, as much as four children: 34 MB through TLS and a
tunnel, into the heap, into the page cache, and decoded. So halving the groups helped the median at
once. It did not help p99, because the fullest host got worse. Two servers that cannot see each
other's grants each give some host a group too many.

We expected the parent's own host to be the large gain, since a group there fetches nothing. A
model of the placement alone (a child costs 1, a group fetched 2.4, served 1.3 and at home 1.2) said
otherwise, and the measurement agrees:

| cost of the worst of 16 hosts | blind servers | shared grants |
|---|---|---|
| groups of 4 | 55.8 | 55.2 |
| groups of 8 | 48.2 | 46.1 |
| and one at home, unless it is a group fuller | 48.0 | 43.8 |
| and one at home, always | 46.0 | 43.5, but 52.2 on 240 hosts |

So servers now announce their grants to each other, and a heartbeat retires the grants that it
lists. On 240 hosts whose forks arrive over several seconds, the fullest still had 32 to 64.

**What a dead host costs.** A host holds as many sessions either way. With eights it takes half of a
fork's children and perhaps the parent, where it took a quarter. None loses saved work, and each
needs one takeover. A fork never has all its children on one host while another has room.

## The wide storm on one machine

`bench storm --scale wide --hosts 48`, with flow control and before git's hook: all 1,296 children of
both storms became ready with the right bytes, no lease was lost, and the store served 0.95 times the
distinct bytes. Its times mean nothing: p99 was 219 s cold, on a shared machine, and 92% of the
benchmark's own CPU time was in the kernel. [storm.md](storm.md#wide) has the runs on separate machines.

## The 80,000 resumes

With groups of four, a fork makes 4 calls to hosts where it made 16. Four servers of 4 cores then served
the storm in 1.77 s, but the residents' p99 was still 2.9 to 3.8 times calm. A server's profile has no
function of ours above 1.3%. It showed two things, both changed since and neither measured again:

- Every client called the first server on its list. That one used 5.2 CPU-seconds, and the others 2.9
  to 4.4. Its share does not shrink as servers are added, which may be why throughput stopped growing at four.
- Certificates were P-384, the library's default, and a storm opens connections. OpenSSL signs 1,300
  times a second with it, and 42,000 with P-256.

The next thing to try for the residents is to admit a fork only once for each lap of the scheduler's
queue, so that a storm waits in front of the CPU and not in it.

In one run, ten imports at once through one server's link delayed the servers' pings, and a healthy
server was dropped twice.

## Hosts of unlike speed, and the last groups

On 16 machines of 8 cores whose speeds differed by 1.7 times, every host got 24 or 32 children where the mean was 27. Capacity
follows memory, and says nothing of cores. The slowest host with 32 decided p99.

**Power.** Each host now times a fixed job of half a millisecond (a sort of strings, and some `stat`s) every 2 s, in CPU time, and
reports its cores times its speed. Hosts are ranked by sessions over that. Pressure lowers it, by up to half.

| option | verdict |
|---|---|
| pressure alone | Hosts are idle when a storm is placed, so all report none. |
| the pressure of the last heartbeat | Back to back, the hosts that finished first would get the whole next storm. Only the lower of the kernel's 10 s and 60 s averages counts. |
| a speed learned from how long real sessions take | Sessions differ more than hosts do. Not built. |
| the exact speed | No two hosts would tie, so servers that place at the same moment would all choose one host. It is rounded to steps of 9%. |

**The last groups.** A storm's spawns arrive together and then wait for their parents' saves, so a server knows how many are left. Once
they no longer come to half a group for each host, groups shrink to six and then four.

These figures are from a model, not from machines: 16 hosts, 27 forks of 16, speeds known to within 5%, and the mean of 150 draws. Each
is the time of the last host over that of a perfect split. A child costs 1, and fetching a group's data either 0.2, as in `rollout`, or 2.4, as in `storm`.

| | equal hosts, 0.2 | equal, 2.4 | up to 1.7× apart, 0.2 | apart, 2.4 | groups |
|---|---|---|---|---|---|
| before | 1.19 | 1.20 | 1.44 | 1.41 | 54 |
| by power | 1.22 | 1.24 | 1.25 | 1.23 | 54 |
| smaller last groups | 1.16 | 1.19 | 1.35 | 1.40 | 58 |
| **both** | 1.17 | 1.22 | 1.17 | 1.21 | 58 |
| both, shrinking twice as early | 1.16 | 1.27 | 1.16 | 1.27 | 66 |
| the same, down to groups of two | 1.14 | 1.39 | 1.14 | 1.38 | 75 |
| shrinking with no backlog to go by | 1.15 | 1.42 | 1.17 | 1.43 | |

We expected smaller groups to be the larger gain. They are the smaller one, and turn into a loss as soon as they start early, which is why
they wait for a backlog that a server has really seen. The error in measuring speed costs equal hosts about 3%.
