# Heartbeats, and when a lease lapses

## The problem

Two faults had one cause: a heartbeat did too much.

- **A healthy host lost its leases.** The leader's table of live leases changed only under the
  family's lock, so that an entry would also prove the lease current. A new leader had no entries. Each
  of 800 leases of one family then had to be read from the store, one at a time under that lock, before
  its heartbeat counted. That took longer than the 7 s of a fresh term, and 40 of 40 plain resumes
  fenced a host that had never missed a beat.
- **It did not scale.** Every host called every server, so more servers spread nothing. Every change of
  hosts sent each host the whole list of peers. At 30,000 hosts that is 15,000 calls a second and
  30,000 connections on each server, and a list of about 1 MB for each host at each change.

## Liveness apart from currency

A heartbeat now only says "this host claims this lease", and that is noted on arrival. Whether the
lease is still current is looked up later, 128 at a time, with no lock. If it is over, the leader
waits for a commit and sends the host a `Revoke`. The reply to a heartbeat no longer carries ended
leases, so it never waits for the store.

A look-up with no lock can read a lease just before its end is staged. So every claimed lease is looked
up again each minute. We first meant to close that race with a token in each entry. The periodic
look-up is shorter, and holds however the locks change, which they did on the same day.

Before a leader acts on a silence it asks the host directly, and waits 1.5 s. This makes everything
else about heartbeats a matter of speed only: a lost relay, a slow queue or a partition between two
servers cannot take a lease from a host that the leader can reach. One probe serves all of a host's
leases, and its failure stands for a second. A frozen host's sessions are now free after 8.5 s instead of
7; a killed one's port refuses at once.

## Getting a heartbeat to every server

| option | a host's calls | a server's work at 30,000 hosts | verdict |
|---|---|---|---|
| every host calls every server | one for each server | 15,000 calls a second | What we had. |
| a host calls the leaders of its leases | up to one for each server | nearly the same, since 13 leases touch most servers | Not built. Idle hosts would be unknown to placement. |
| one server, which gossips changes | one | least | Not built. It needs versions, tombstones, and a rule for hosts whose server dies. |
| one server, which relays every heartbeat in batches | one | its share of the calls, and 15,000 records a second | **Kept.** A server treats a relayed heartbeat exactly as a direct one, and keeps no state for the relay. |

With four servers, 30,000 simulated hosts and 1% of them replaced each minute, each server used
0.58 cores and 420 MiB (`bench idle --scale full`, on a machine at twice its cores in load).

Three details that the tests asked for:

- A server answers a host's first heartbeat only after it has relayed it. Otherwise `cluster restart`
  could return before the leader knew the host.
- A server that is cut off from the other servers *and* the store cannot learn that it was dropped, and
  would keep its hosts to itself. It says in its replies that it reaches nobody, and they move on.
- Heartbeats are numbered, since one relayed late could undo a drain.

## Cells

A host learns only of its own cell. The hosts of a zone are split by the bits of their names' hashes
until no part has more than 320. A fixed number of cells would have been simpler, but is wrong at
either 200 hosts or 30,000. Small cells were our first thought, and the arithmetic ended it: each cell
fetches every hot block from the store once, so cells of 32 would make 240 hosts fetch the base eight
times, against a goal of twice.
