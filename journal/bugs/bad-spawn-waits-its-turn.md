# A bad spawn waited its turn to be refused

**Found by** the independent stress test.

**How it showed.** In a full cluster, a spawn with a relative `--workdir` or a position that did not exist joined the queue.

**Cause.** Those checks were in the transaction, after admission.

**Fix.** The same function also runs before admission.

**Tests.** `test_a_bad_spawn_is_refused_before_it_is_queued` in `scenarios/queueing/test_order.py`.
