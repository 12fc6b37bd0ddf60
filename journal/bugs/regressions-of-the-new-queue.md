# Nine regressions of the queue's new rules

**Found by** the independent test of those rules. The tests are in `scenarios/queueing/test_what_waiters_hold.py`.

| how it showed | cause | fix |
|---|---|---|
| A spawn's repeat failed, and took back a child that a new leader had listed, with its unsaved write. | A failed copy gave back every lease that no answer had named. | It gives back only those that it acquired itself. A repeat that holds some queues as a running trial. |
| Trials that forked and paused their parent let others into the kept places, and all verifiers hung. | The trial's only lease was no start. | A start that ends hands its role to a fork in its family. A fork that is alone in its family is a start. |
| A queued resume was refused as a deadlock in an empty cluster. | Parents on a dead host counted against the live ones. | A silent parent does not count. |
| Sessions that waited for their drained host kept another idle. | Each poll renewed a place that counted against the cluster. | Once its session asks, the place counts only against the team. |
| A fork as large as its parent's host barred that host. | The parent was not counted. | It is. The fork itself [still waits](no-places-kept-on-a-few-hosts.md). |
| Children got the owner of a later mount of their parent. | Giving their leases back erased their owner. | A child keeps it. |
| A spawn that could never fit waited for ever. | A new server queued it unjudged, and only arrivals are judged. | It is `unavailable` until the server has heard all hosts. |
| With 1 of 16 places used, a waiting spawn of 12 stopped all teams. | It waits for other starts to end, and closes the cluster so that they do. | It holds back only its own team while that team's leases are in its way. |

That left [another team's lasting lease](start-beside-a-lasting-lease.md). The ninth was [a restarted host's leases](restarted-hosts-leases-keep-places.md).

**Cost.** If a server dies during a spawn and the repeat then fails, the children that were mounted stay so, and their terms run.
