# A deleted session's key takes another request

**Found by** the recorded check of promises under faults.

**How it showed.** After a delete, a `create` with the same key and a different request made a new session, and was not `key_reused`.

**Cause.** What outlasts the session is stored under the key and the request together.

**What is left.** It is open, with no fix tried and no test yet.
