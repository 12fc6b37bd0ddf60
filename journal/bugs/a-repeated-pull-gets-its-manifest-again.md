# A repeated pull got its manifest again

**Found by** a review of what the registries document.

**How it showed.** Each pull made a `GET` of its manifest, which Docker Hub counts against a limit.

**Cause.** Nothing kept manifests.

**Fix.** A server keeps 16 MiB of them. If it has one for that URL, it sends a `HEAD` with the caller's login, and uses its copy only if the answer names that digest. So a moved tag is still seen, and nobody gets a manifest that the registry would refuse them.

**Test.** `test_a_repeated_pull_gets_no_manifest`.

**Cost.** One more request if the tag has moved, or the registry answers no `HEAD`.
