# Trials fail in a full cluster

**Found by** the independent test of the known bugs.

**How it showed.** Of six right solutions on four places, two had no score after 30 s.

**Cause.** The adapters passed no `wait`.

**Fix.** Starts, verifiers and forks queue. The trial's clock stands while its start does, so Harbor's limit for that is not used up. A cancelled fork leaves the queue, and one that the queue refuses as a deadlock is a disturbance.

**Test.** `test_trials_queue_for_longer_than_their_starts_may_take`.
