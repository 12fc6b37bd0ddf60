# A very late `Mount` made a second workspace

**Found by** the review in [repeated-resume-overwrites-packs](repeated-resume-overwrites-packs.md), which left it open.

**How it showed.** Only in a test of the host. A lease was paused, 19,900 others ended, and a copy of its `Mount` then succeeded. Until the next heartbeat, that workspace could have written other bytes to a pack's name that thinning had freed.

**Cause.** A host remembers only its last 16,384 endings.

**Fix.** A shard numbers its uploads in rising order. For each shard, a host keeps the highest number among the leases that it has forgotten, and hands it to its successor. A grant at or below it is mounted only once its leader has confirmed the lease.

**What was rejected.** Confirming every lease would add a trip to the store to every resume on a host that has run for some hours.

**What is left.** A write that the store applies after its pack was thinned still finds the name free. With one writer for each upload it has the pack's own bytes, and harms nothing. Only an importer that sends two different bodies for one name can make it differ, and such a client [can corrupt its base anyway](import-corrupts-its-own-base.md).

**Test.** `a_mount_that_arrives_after_its_leases_end_is_forgotten_makes_no_second_workspace` in `crates/hosting/host/tests/host/endings.rs`.

**Cost.** The hand-over has a new format.
