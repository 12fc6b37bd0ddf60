# The SDK repeated a fork that had applied

**Found by** a tester of 0.8.

**How it showed.** After an outage that outlasted the front's patience, one fork or snapshot applied twice.

**Cause.** The SDKs repeat a 503, and those calls carry no key.

**Fix.** A create, fork or snapshot without an idempotency key is answered with `Should-Retry: false`.

**Test.** `test_a_fork_that_the_sdk_repeats_applies_once`.

**Cost.** Such a caller sees the 503.
