# A deleted session's key took another request

**Found by** the recorded check of promises under faults.

**How it showed.** After a delete, a `create` with the same key and a different request made a new session, and was not `key_reused`.

**Cause.** [What outlasts the session](key-goes-with-its-session.md) was stored under the key and the request together.

**Fix.** It is stored under the key alone, and holds the request.

**Test.** `test_a_deleted_sessions_key_takes_no_other_request` in `scenarios/sessions/test_repeated_keys.py`. The tests in `crates/control/server/tests/sessions/mirrors.rs` used the bug to send two requests to one shard, and now look for a second key with the same home.

**Cost.** A program that used such a key again within a day, for another request, must give a new one.
