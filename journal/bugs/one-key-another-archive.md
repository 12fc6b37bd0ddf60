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

**What stays.** `forklog import DIR --key K` still answers its own token's repeat without reading `DIR`: its request is the path. A base from before format 4 has no digest, so its key takes any archive.

**Tests.** `test_a_key_stands_for_the_files_of_one_archive` and `test_no_other_token_finishes_an_import` in `scenarios/confinement/test_trusting_tokens.py`.
