# A `create` applies again a day after its session was deleted

**Open.** No fix has been built.

**Found by** a review of [the fix that keeps the key for a day](key-goes-with-its-session.md).

**How it showed.** `create --key k`, `delete`, and the same `create` with the nodes' clocks two days on gave a second session.

**Cause.** The survey drops a deleted session's key after a day.

**What was weighed.** A key is any text, and says nothing of its age. So only a row for every key ever used tells a repeat from a first call, and a store that has been emptied would never shrink.

**Test.** `test_a_key_outlasts_its_session_by_two_days` in `scenarios/sessions/test_repeated_keys.py` is an expected failure. No setting shortens the day, so it preloads a library that moves the clock.
