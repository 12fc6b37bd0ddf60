# Harbor's limits count the store's ordinary latency

**Found by** the independent test of the fixes to the Python client. Release 0.6.0 does not have it: it came with [making the adapters' `fsync` wait](adapters-lose-fsynced-write.md).

**How it showed.** On the `s3` profile, a verifier with 10 s called `fsync` 600 times, which takes 0.2 s on a local disk. It ended in `VerifierTimeoutError` with no disturbance, so a right solution got the lowest reward. With no latency it got 1.

**Cause.** Each `fsync` is a trip to the store, and the trial's clock leaves out only what the host excuses.

**What failed first.** Harbor's and Inspect's limits were made to leave out the waits that a command's `time_limit` does. That covers only the part of each wait over 100 ms (`Waits::PRICE`), which is about what a save takes on S3. So on a healthy store it excuses next to nothing. `test_harbors_limits_leave_out_the_waits_in_fsync` hid this, since each of its uploads takes 0.7 s.

**Fix.** A limit can have a *grace*: so many seconds of the price of idle waits are given back (`grace.rs`). The arithmetic of `excuses.rs` is as it was. The host's clock of a probed lease has a grace with no end and reports it apart, and the client grants each limit up to nine times its length. None of it is an outage, so it voids no score. It covers cold reads and the price of uploads too, which a local disk does not have either.

The same mistake was in three more places, which use a host's `time_limit`: Inspect's `timeout`, mini-swe-agent's, and a health check's. They now send a `grace` with `exec`.

Two details would each have lost part of the time. The first is reasoned, and the second is from Inspect's source.

- These waits are shorter than the 250 ms between two looks at the threads. If a program waits for a share *f* of its time, then to give a tick's waits back only after an idle look gives back *f*². So a busy look counts only if one request waited throughout it, and otherwise the next look decides.
- Inspect takes a reported wait for an interval that ends now, and merges intervals. Reports come unevenly, so what does not fit since the last one is carried over.

| option that lost, by reasoning | what goes wrong |
|---|---|
| a local disk's price, say 1 ms | at 60 ms a save, an endless loop keeps a trial of 15 minutes for 15 hours |
| give the waits back beside a busy thread too | a loop of saves buys a slow solution ten times its limit |
| count the waits as `held_up` | an agent voids its timeout by calling `fsync` |

**What is left.** Some bound is needed, since a loop that never ends looks like one that is about to. A solution whose waits pass nine times its limit is still timed out, and so is one that computes in one thread while another saves. [A sleeper beside a daemon that saves](sleeper-outlasts-its-limit-beside-saves.md) now gains time on a healthy store too, up to the same bound.

**Cost.** A trial that saves for ever holds its place for ten times its limit, and is exposed to real outages for as long. A lease's threads are read four times a second while it waits at all, where before that took a wait of over 100 ms.

**Tests.** `test_harbors_limits_leave_out_the_stores_ordinary_latency` in `scenarios/adapters/test_waits_for_forklog.py`, and `scenarios/adapters/test_ordinary_latency.py`.
