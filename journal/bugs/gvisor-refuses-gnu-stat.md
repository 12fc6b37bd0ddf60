# Inspect's injected tools do not start under Debian's gVisor

**Found by** the independent test of the clients.

**How it showed.** They failed for `statx`. With busybox's shell, which has a `stat` of its own, they start.

**Cause.** GNU's `stat` gets `EINVAL` from `runsc` of December 2022, also with no forklog.

**Fix.** None is forklog's to make. `docs/limits.md` lists it. No newer gVisor was tried.

**Test.** `test_gnu_stat_works_if_it_does_under_the_runtime` compares with plain `runsc`.
