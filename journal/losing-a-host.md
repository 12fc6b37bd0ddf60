# Losing a host, or the way to it

## The problem

A killed host cost its children 7.3 s, although its port refused connections from the first moment. A
frozen one cost them 11.6 s: the connection took 4 s to fail, twice, and then the leader probed and waited
again. A server that could not send to the hosts held its calls for the whole partition. And one that had
lost the store kept a caller that sends no rivals, as the Python client does, for 5 s.

## One check for each host

A call cannot judge its own silence, since `exec` waits 10 s on a healthy host. So all who wait for a host
share one *check*: a probe, directly and then through two other servers. It tells a route that works, a
port that refuses, and a new run apart, and it replaced the probe that a lapse already needed.

| option for a server that is cut off | verdict |
|---|---|
| give its shards to another server | A takeover for each shard, and no use when it is cut off from only some hosts. |
| send every slow call through a peer too | It doubles every waiting command and every large `Mount`. |
| watch HTTP/2's own pings | They are sent after a second of quiet, and the simulation has none. |
| probe a quiet host, and switch its calls together | **Kept.** With the probes turned off, four servers at 6,000 commands a second used the same CPU. |

A lease lapses early only after a second of refusals in which nothing was heard of it. That is why an
upgrade now keeps its listening socket. A new program says in its trial whether it adopts the socket,
since an older one would find its port taken.

| seconds | before | after | the limit |
|---|---|---|---|
| host killed: `fenced`; mounted again | 7.27; 7.32 | 1.19; 1.25 | a second of refusals and a commit for each: 1.03; 1.06 |
| host frozen | 11.56; 11.60 | 7.32; 7.39 | the term, which ends 5 to 7 s after the freeze |
| the longest call, a server cut off from the hosts | the partition | 1.3 | 0.8 of quiet and 0.5 of probing |
| the same, cut off from the store | over 5 | 2.3 | 1.5 to 2 to notice, and a takeover |

The first two rows are one run of `bench rollout` each. The others are one run of real processes behind a
packet filter, and their "before" was not timed again. Over 30 simulated seeds the worst are 1.3, 7.4, 2.3 and 2.7 s.

## What went wrong first

The first version waited a fixed 250 ms. Every test of a fault passed, and then `bench scale` on one
saturated machine took 8.1 s for a storm that took 3.2 s with the checks off. Four runs of six failed
outright. When everything is slow, each quiet host was probed by four routes, a detour won by chance, every
call was sent again, and the detour made the server warier still. Worse, a waiting command now ended a
lapsed lease by itself, where it used to need a failed connection, so hosts that were only busy lost
leases.

Slowness and a partition differ in one way that a server can see: a partition gives no direct answers at
all. So patience is now four times the mean direct round trip, a probe that answers late still counts, and
a host that has lately answered anything does not lapse by silence. None of the next six runs failed, and
the three that were as saturated took 2.6 to 4.9 s, against 3.5 and 4.6 s before any of this.

Hosts have the same trap in small. One that cannot reach a leader passes it over for 10 s, so that each save
does not wait a second for its hedge, but only if the other server answered quickly.
