# A repeated pull got its manifest again

**Found by** an earlier review. It was among the known issues of 0.8.

**How it showed.** Each pull made a `GET` of its manifest, which Docker Hub counts against a limit.

**Cause.** Nothing kept manifests.

**Fix.** A server keeps 16 MiB of them. If it has one for that URL, it sends a `HEAD` with the caller's login, and uses its copy only if the answer names that digest. So a moved tag is still seen, and nobody gets a manifest that the registry would refuse them.

**Test.** `test_a_repeated_pull_gets_no_manifest`.

**Cost.** One more request if the tag has moved, or the registry answers no `HEAD`.
