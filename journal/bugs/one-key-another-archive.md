# One key with another archive gave the first archive's base

**Found by** sending two archives to `POST /v1/import` with one key.

**Cause.** The request's hash covered the query, and a repeat was answered before its body was read.

**Fix.** The server hashes an archive's files as it reads them, and the commit that makes the base records the digest. A repeat is read to its end, stores nothing, and is `key_reused` if its digest differs. The loser of a race for a key is compared in the same way.

| What to compare | Outcome |
|---|---|
| The archive's bytes | Not built. `tar --format=posix`, which the manual uses, writes each file's access time, so an honest retry would be refused. |
| The two trees | Not built. Every repeat would be a whole import. |
| Each member's path, kind, mode, owner, link, xattrs and data | Chosen. Times are left out, so that a retry may pack the directory again. |

**Cost.** A repeat sends its archive again, and takes a turn among the transfers. A first import hashes its data once more. Neither was timed.

**The same with a directory.** `forklog import DIR --key K` answered a repeat without reading `DIR`, since its request was the path. The client now hashes the bytes that it reads anyway, and the commit records the digest in a row of its own. A repeat reads `DIR`, stores nothing, and compares. An image in a layout is known by its configuration and its layers' digests. Putting the digest into the request would have read every directory twice, and refused the retries of stored keys. `scenarios/stores/test_repeated_starts.py` has the tests.

**Older bases.** A base from before format 4 has no digest, so [its files are compared](old-import-key-takes-other-files.md).

**Tests.** `test_a_key_stands_for_the_files_of_one_archive` and `test_no_other_token_finishes_an_import` in `scenarios/confinement/test_trusting_tokens.py`.
