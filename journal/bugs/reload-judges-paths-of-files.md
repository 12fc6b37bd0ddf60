# A reload took a file that was replaced in place for unchanged

**Found by** the third independent test of operators' tools, and by the review of [the fix for refused credentials](reload-with-refused-credentials-ends-mounts.md).

**How it showed.** The file of `store-ca` was replaced by one that did not cover the store. The reload passed its trial, and the host's mounts hung. Another authority's credentials, copied over the host's own, passed too.

**Cause.** A trial needs no server's proof if the settings for saving are unchanged, and their hash covered the paths of files and not their contents.

**Fix.** The hash covers what the store's keys, its authority and the credentials held when the running program read them at its start.

**What it does not change.** A running host follows its credentials directory, with or without a reload, so the review's script still ends `denied`. With foreign credentials for 45 s and then its own again, a host kept its lease and saved what was written meanwhile. Keeping the old credentials when the new share no key with them was rejected: a node would go on trusting a leaked key that was replaced in one step.

**Tests.** `scenarios/nodes/test_reloaded_credentials.py`.

**Cost.** After any of those files has changed, also by a rotation, a reload is refused while the store or every server of this release is away.
