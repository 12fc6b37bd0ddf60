# Harbor's limits count the store's ordinary latency

**Found by** the independent test of the fixes to the Python client. Release 0.6.0 does not have it: it came with [making the adapters' `fsync` wait](adapters-lose-fsynced-write.md).

**How it showed.** On the `s3` profile, a verifier with 10 s called `fsync` 600 times, which takes 0.2 s on a local disk. It ended in `VerifierTimeoutError` with no disturbance, so a right solution got the lowest reward. With no latency it got 1.

**Cause.** Each `fsync` is a trip to the store, and the trial's clock leaves out only what the host excuses.

**What was tried.** Harbor's and Inspect's limits were made to leave out the waits that a command's `time_limit` does. That covers only the part of each wait over 100 ms (`Waits::PRICE`), which is about what a save takes on S3. So on a healthy store it excuses next to nothing. `test_harbors_limits_leave_out_the_waits_in_fsync` hid this, since each of its uploads takes 0.7 s.

**Not fixed.** `fsync=background` avoids it. A fix that is left to try is for the host to charge a lease's idle waits at a local disk's price. Inspect uses the same clock, and was not tried.

**Test.** `test_harbors_limits_leave_out_the_stores_ordinary_latency` in `scenarios/adapters/test_waits_for_forklog.py`, an expected failure.
