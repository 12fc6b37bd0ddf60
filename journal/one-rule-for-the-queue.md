# One rule for what fits in the queue

## The problem

The queue had eleven expected failures, and three more bugs with no test. All came from its policy, and none from [the servers' reports](sharing-a-cluster.md). "Can this call get its places?" had five partial answers, each of which saw one team, one set of hosts or the cluster, and the bugs lay between them. Deadlocks were sought in one of those at a time, and only among the direct parents of waiting forks.

A review proposed five rules, from reading alone. We built them, kept simpler forms of three, and had to add a sixth.

## The rules

1. **A call says what its caller holds:** its mounted ancestors, the children that it has already placed, and the leases in `Wait.holds`. Only counts go into reports. The lists go to the arbiter, after 30 s. Every server has the hosts' lists of leases, so no row or ticket needs a host.
2. **One function decides what fits.** `Scope::lack` is asked for the team's limit, the call's hosts and the cluster. Everything else asks it about scopes that might come to be.
3. **A call holds back only what it could use.** If it would not fit beside its own leases, it stops nobody. If it would not fit beside the *lasting* ones, which began before the middle of its wait, it stops only its own team's starts. If it needs trials to end, it lets their waiting calls pass. Only otherwise does it take every freed place. Three gates are enough for that, so no places are set aside by number.
4. **Deadlock is found by reduction,** once a second, by the leader of shard 0. It acts on what two rounds in a row have found. It looks only at places, limits and hosts, and so refuses nothing because of a rule of prudence.
5. **A role is computed from rows.** A row names its trial, that trial's headroom, and the start that it descends from. Where that start has ended, the oldest of its forks counts as one. The review's rule went by parents, and would count a search twice once it had paused a middle generation.
6. **No call may leave a trial unable to finish.** This is the banker's algorithm over a histogram of what trials may still need. The review's rules would only have *refused* trials that split the kept places between them, against its own law that a trial within its headroom finishes.

Rules 3 and 6 can themselves hold a call back for good, if some trial takes more than it declared. So when every lease in a call's way belongs to calls that have waited 30 s, the arbiter excuses one call that has free places from both.

## What else we considered

| option | why it lost |
|---|---|
| reserve a trial's whole headroom at its first fork | With 32 kept places and a headroom of 16, two verifiers would run at a time where the banker runs 17. And a trial whose headroom can never be met would never fork. |
| give trials with no headroom a claim to all the kept places | A full cluster has exactly those free, so one trial at a time could have a verifier. That is a sixteenth of today's rate, or less. |
| let the server suppose that a `for_running_trial` call holds some lease | Builds and recoveries send that too, and hold nothing. They would be refused in any cluster of long trials. |
| have Python name every lease that a task has inherited, or that a trial has made | A caller that hands forks to workers would be refused, although they end by themselves. It names only the `with` blocks of the calling task. |
| report the age of every lease by host | It puts 3,000 hosts in every report of a storm. Each server instead notes when it first sees a lease on a host that calls wait for. |

## What no queue can do

**A trial with no headroom that keeps forks while it asks for more may be refused.** Two such trials that each hold one of two kept places look exactly like two that will give them back. To let both in risks the deadlock, and to let in one at a time is the second row above. The manual now asks such a trial for a headroom.

**A lease that a caller keeps and does not name looks like one that will end.** The histories are the same up to any moment, and a refusal is right in one and wrong in the other. So a deadlock through such leases lasts. That is the case for earlier forks that an adapter's trial keeps beyond its headroom, and for the command line.

## The laws, and where each is checked

| law | check |
|---|---|
| No host passes its capacity, and no queued call a limit. | every test of `sim/sharing`, and all 141,225 small clusters of `policy/laws.rs` |
| Every call is granted or refused, if its caller names what it keeps. | `greedy_trials_never_stand_still...` |
| No order of granting would have served a refused call. | the same, and a search of all orders in the small clusters, of which 66,692 are deadlocked |
| A deadlock is refused within 35 s, and its oldest call survives. | both of those, and `a_deadlock_of_forks_of_forks...` |
| Trials within their headroom finish. | two simulations, and a walk through 151,605 states of up to seven trials |
| No place stays free beside lasting leases while a call could use it. | the small clusters |
| A new leader computes the same counts. | a property test in `trials.rs`, and a simulation |
| No poll is granted after `leave-queue` has answered. | `no_late_poll_is_granted_once_its_caller_has_left` |

The small clusters have three hosts of two places, two teams, and up to five trials. The last law is kept in memory, and by `since_ms`, so a failover or a late duplicate of the very first copy escapes it.

## Cost

[This test](experiments/queue_cost.rs) has 80,000 calls of eight teams wait at one server, beside 3,000 nearly full hosts. It ran both policies in one process, in the optimized test profile on a loaded machine. Each figure is the least of seven runs, with the old one first. A server with a queue makes 10 to 20 plans a second.

| the calls | a poll, µs | a plan, ms | a report, KB |
|---|---|---|---|
| starts, for any host | 1.2, 1.2 | 1.2, 1.6 | 31, 41 |
| forks, for any host | 2.3, 1.3 | 2.6, 1.4 | 98, 41 |
| forks, for either half of the hosts | 2.5, 1.1 | 35, 20 | 112, 49 |
| starts, each for one host | 2.8, 1.8 | 49, 256 | 68, 80 |

The last row updated every pool's claims at each grant. They are now brought up to date when they are read.

If all 80,000 calls hold a lease and have waited 30 s, the arbiter's list is 1.5 MB and takes 16 ms under the queue's lock. A ruling took 240 to 350 ms, so it now runs off the async threads, and with hash maps. Neither change has been timed.

## What went wrong on the way

The exhaustive checks passed at once. The simulation of trials within their headroom did not.

- We blamed a restart, since a new server lacks its peers' claims for a moment. That gap was real by reading, and forks now wait through it. But the seed failed as before.
- A trace showed the cause. A trial's last call was a verifier in another family, whose shard cannot see that trial's forks. An older fork took those for leases that would end, and closed the cluster to the one call that could end them. The arbiter then excused the oldest call, which took the last place. Now a call counts the leases that it names in other shards, and the arbiter excuses the trial that is nearest to its end.
- One seed in 32 still failed. We blamed verifiers that counted as starts, and mended that, in vain. Another trace showed a server that had just restarted. For 4 s it holds every team with a limit to none, so it overlooked a fork that its peers had chosen, and chose one of its own. It now takes claims to be unknown for that time too. That left two seeds in 192, in which such a server let in a start, or a fork that seemed to have room for all its trial. It now lets in neither, and 288 seeds have passed.
- A tester of 0.9 found seven faults, of which we mended four. Our first remedy for the verifier took all forks of a trial with headroom left for kept, so a stream of them starved a large spawn. Starts with no headroom claimed all the kept places, so idle ones kept a wide trial from a single fork. They now claim one. Any headroom of a mounted parent voided that of the trials which it started, and now only the same one does. And Python named running verifiers as held.
- The other three are open. A block's members that other threads pause, and a grandparent that ends by itself, are taken for held. We kept both, since a refusal after 30 s is better than the hang that naming them ends. `queueing/test_needless_refusals.py` has their expected failures. And the children of one spawn share one headroom.
- We first had two gates. A scenario showed that a fork which does not wait then takes the places that gather for a large spawn.
