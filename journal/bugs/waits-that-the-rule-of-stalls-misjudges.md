# Four waits that the rule for time limits misjudges

**Found by** the independent test of [the rule](../one-rule-for-time-limits.md). All are open, and none has a test yet.

| story | result | cause, by reading |
|---|---|---|
| A cold read of 100 MB needs 4.2 s of its 6, and the store freezes three times for 1.7 s. | `timed_out`, with no outage. One freeze of 3 s is excused. | A silence that a full link might explain needs 2 s to count, where the rule says one. |
| A command's own reads fill a link of 1 Mbit/s. | `outage_seconds` of 44, seen once. | Nothing gets through the link's queue in time. |
| A sealed lease saves 200 MB at 5 MB/s, and its caller reads a file or lists its services. | `unavailable` after 30 s. An open session answers in 0.2 s. | The answer waits at the gate for longer than the call's timeout. |
| A trainer blocks its event loop for 27 s under a command. | The trial has no score. At 20 s it has one. | The client takes its own silence for failing calls. |
