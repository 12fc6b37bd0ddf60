# Trials that stop within their headroom

**Found by** a tester of 0.9, on [the queue's new policy](../one-rule-for-the-queue.md). The old policy hung or starved in all three cases too.

| how it showed | the cause that the tester gives |
|---|---|
| On two hosts of four places, a trial that needed one host and a trial that took any deadlocked. One was refused after 32 s. Beside a stranger's idle lease, both hung | The check for the host and the check for the cluster each count on the other's trials to end |
| A trial with a headroom of 13, of 16 places, took its forks one at a time, and stopped at 8 leases while another team started short trials | Each freed place goes to the team with fewer leases |
| Four trials of one `spawn`, with a headroom of 4, each took forks one at a time. Two were refused | Siblings count as one trial |

**Open.** The first two still showed on a later build, which may have lacked the policy's last change. That run of the third ran out of time.

**Test.** None yet.
