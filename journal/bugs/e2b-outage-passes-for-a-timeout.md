# An outage passed for an E2B command's timeout

**Found by** a tester, who stopped the store, a host, a server and the front for 6 s each.

**How it showed.** A command that needed 6 s of its 10 raised `TimeoutException`, and one with a timeout of its own inside exited with a failure. A trainer would have scored both.

**Cause.** The SDK keeps a call's time by its own wall clock. The front checked only that the host was there at the deadline.

**Fix.** Two seconds before the deadline it also asks for how long the lease has been stalled, and looks at its own silences. Any sign of an outage ends the call with "Do not score it". So does any outcome after a stall of 2 s. The verdict first waited until 0.3 s before the deadline, and lost that race on a busy machine, so it is now told as soon as it is known.

**Tests.** `test_an_outage_passes_for_no_timeout_and_no_failure` in `scenarios/e2b/test_e2b_failures.py`.
