# A `create` that was repeated after its session's delete made another

**Found by** the manual, which admitted it.

**How it showed.** `create --key k`, `delete`, and the same `create` gave a second session. A late copy of the first call did the same, and nobody was told of that session.

**Cause.** The delete removed the key's row.

**Fix.** Its commit moves the outcome among the [answers](repeated-delete-base-takes-new-base.md), for a day. A repeat gets the first session's id, as the repeat of a fork gets children that have gone. Another request is [`key_reused`](deleted-creates-key-takes-another-request.md).

**What was rejected.** Answers are kept for a week. At 133 families a second that would be 80 million rows, which the hourly survey reads. Keeping keys for ever has no bound.

**What is left.** The key of an `import` or a `commit` still goes with its base, since pulls and the connectors import again under a key that is made from the content. Their late copies are stopped [in other ways](../late-and-repeated-calls.md).

**Tests.** `the_key_of_a_create_outlasts_its_session_by_a_day` in `crates/control/server/tests/sessions/names.rs`, and `test_a_key_outlasts_its_session` in `scenarios/sessions/test_repeated_keys.py`.

**Cost.** One more row to look up for each `create`, and one that stays for a day after each such delete. A program that used one key again to get a new session must now give a new key.
