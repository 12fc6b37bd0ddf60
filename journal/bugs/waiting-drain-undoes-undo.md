# A waiting drain undid an `--undo` or a restart

**Found by** the independent test of earlier leads.

**How it showed.** While `drain --wait` waited, `drain --undo` succeeded. The host was drained again within 200 ms, and stayed so.

**Cause.** The command polled by sending its order again, each time as a new request.

**Fix.** It sends the order once, and polls with a call that only reads. It fails if the host no longer drains, since an empty host that takes sessions is not safe to stop.

**Test.** `test_a_waiting_drain_does_not_undo_an_undo` in `scenarios/nodes/test_drains.py`.

**Cost.** A restart of the host ends the wait with `unavailable`.
