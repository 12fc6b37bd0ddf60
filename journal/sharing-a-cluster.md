# Limits, weights and a queue with no server in charge

## The problem

On a cluster of 36 places one team took them all, and the other's four trials failed after 30 s. A full cluster answered `unavailable`, so whoever retried at the right moment won. Nothing limited a team. The cure could not slow the main job: 7,500 spawns arrive at once, at the leaders of many shards, and none may wait for another server.

## Who counts, and who decides

| option | why it lost or won |
|---|---|
| a counter row in shard 0 | It is exact. Every spawn and pause would gain a commit in one shard, whose failover would stop all teams. Not built. |
| count the leases in heartbeats | It needs no new message, but it is 2 s late, and a storm is over by then. A dead host's leases drop out of it. Not built. |
| split a limit among servers beforehand | A team's families are not spread evenly, so parts must be borrowed back, and a dead server takes its part with it. Not built. |
| **each leader counts its shard, and all servers tell each other** | Chosen. It costs one small call for each pair of servers every 100 ms while anything changes, as relayed heartbeats already do. |

The queue follows from that. A report also has the first 256 waiting calls of each team at its server. Every server runs one pure function on the union, and lets in those of the winners that are its own. A report is read under one lock, so a late one is a state that its server really had: a call in it is either waiting or counted, and in both cases its place is not given away.

## The overshoot

Servers that see the same free room could each take all of it. So a server assumes that each of the others has let in as much as it has itself in the last half second. Its first call in that time is always judged with no margin, since a lone spawn that just fits must not wait. That is the overshoot: one call for each other server. A call that can wait also assumes a twin at each other server. If it does not fit so, it is announced, and judged 300 ms later.

## Why a limit cannot double

An earlier attempt, now lost, let a team have twice its limit after hosts died. The lost leases stopped counting, new trials took their places, and the lost trials then moved, which is exempt. Now a move is exempt only while the session's place is still counted. A silent host's leases count for ten minutes, and a lease that has ended as lost counts for 10 s more. A new leader keeps its predecessor's counts until heartbeats have told it of its leases, and adds those that silent hosts last listed.

One case is left. If every server restarts, or ten minutes pass, while a host is cut off, its leases are forgotten. They count again if it returns, and the team is then above its limit until enough have ended.

## Waiting by asking again

Holding the request open would start a call some 100 ms sooner. It lost for three reasons. The Python client has 512 connections, so waiting trials would have taken those that running trials need in order to finish. The Rust client sends a rival copy after a second. And a server cannot tell that a frozen caller has gone, so it would grant leases to nobody. A caller now asks every 200 ms at the front and every 10 s far back, and carries the time at which it joined, so nothing about the queue is stored.

## Wrong guesses about the policy

- **"Forks always come first."** A team that spawns from one live parent for ever would starve every other team's trials. Weights now choose the team, and forks come first only within it.
- **"Keep a quarter of the places free."** Forks then use them, so no trial of any team starts while any fork runs. The rule is now on the number of families.
- **"The team with the lowest share blocks the rest, so its large spawn will fit."** As the other team's leases end, its share becomes the lowest, and it takes the room that had gathered. A call now keeps its turn once room has begun to gather.
- **"Kept room prevents deadlock."** Only for forks that fit in it. Going past `--capacity` would end every deadlock, but that is what keeps a host from running out of memory. Callers can name a larger headroom, and otherwise the youngest forks fail after 30 s.

## What the simulation showed

Each ran on three seeds, with three servers and four hosts. Nothing was timed on a real cluster, and `bench scale` has not been compared.

| test | result |
|---|---|
| weights 3 and 1, with room for 24 trials of 10 to 20 s | 17.8 and 5.9 to 6.0 mounts on average |
| 60 spawns of 8 at once, under a limit of 8 | 16 leases, where the bound is 24 |
| the same under a limit of 200 | 200 leases |
| 12 trials that each fork 6, in 16 places | 2 fail and 10 finish |
| three hosts and a server die together, under a limit of 12 | 12 leases afterwards |

The last failed at first. A new leader ended a lost lease before it had ever counted it, so no place was kept, a waiting trial took it, and the move was refused. A leader now counts any lease that it ends while its predecessor's counts stand.

## Memory

Twelve sessions with limits of 100 GiB had been placed on each host of 126 GiB. A heartbeat now has the machine's total and available memory, and the sum of the limits that were asked for. A host with under a sixteenth available comes after all healthy ones. A session that asks for over an eighth of a host goes to the one, of the 64 emptiest, that would be least burdened. Default limits do not count, since nobody chose them. Reserving memory was not tried: most sessions use a small part of their limit, so it would idle most of the cluster.

## Under faults

0.7 replaced several of the rules above, and [bugs/](bugs) has an entry for each. `sim/tests/sharing/faults.rs` then ran three teams in 16 places through 150 s of faults. Its three mixes of faults passed on 40 seeds each. On 039e9ac4, 17 of 18 runs failed: 11 with a refused waiting call, 3 with a hang and 3 with a team that was shut out.

Every scenario and script of the known bugs passed before that simulation did. It found [one more](bugs/servers-choose-different-waiters.md), which needs three servers and mixed calls. Two of its own first failures were its fault. A caller that timed out while its last copy succeeded looked like a leak. And it allowed a call 3 s from its turn to its mounts, where two heartbeats can pass.
