# A removed mount still gave cached bytes

**Found by** reading, and admitted in the manual. The independent test of mounts showed it.

**How it showed.** After a takeover, a program with an open file read the old bytes, although the new holder had saved others.

**Cause.** Removing a mount dropped its names but not its pages.

**Fix.** A mount that is removed has its pages [withdrawn](known-store-after-pause-is-lost.md), unless its pause has done that. A
host that is killed can drop nothing, so its mount still serves what is cached.

**Cost.** Two short processes for each lost lease. A zombie that runs from the mount dies of `SIGBUS` at once.

**Test.** `failures::a_program_inside_an_ended_mount_reads_nothing_from_the_cache` in `mount/kernel`.
