# An ordinary store's latency timed out a command that prints a lot

**Found by** the independent test of containers.

**How it showed.** A command that prints or reads 60 MB takes 1 to 2 s on a store with no latency. Under the profile `s3-slow` it was `timed_out` at 6 s, with no `waited_seconds` and 0.04 s of CPU.

**Cause.** The server confirmed its leadership at the store for every piece of 512 KiB. The command stood still meanwhile, and its clock ran, since a wait for a stream is excused only in an outage.

**Fix.** The wait is removed, and nothing more is excused. `exec/write`, and an `exec/read` whose answer has no outcome, no longer wait for the confirmation. The start, the outcome, every refusal and the adapters' count of outages still do, so `fenced` stays final: a deposed server can pass on a few more bytes, but no result. The confirmation still starts with each call, so that an outcome does not pay for it after the command's end.

The earlier fix (slow-store-times-out-streaming-command.md) excused a store that had become slower than at its best. It could never cover one that is always slow.

**Test.** `test_only_the_outcome_waits_for_the_store` in `scenarios/outcomes/test_streams_and_the_store.py` holds every request to the store, so it measures no speed.

**Cost.** The server parses each piece of output once more. That was not timed.
