# A rebuild used a cached step that had lost a pack

**Found by** the independent test of backups and the build cache.

**How it showed.** The build succeeded with every step cached, and a file of the new base could not be read.

**Cause.** The cache looked only at rows.

**Fix.** A build that has used the cache reads the last needed byte of each pack of its result from the store, as an import does. If one is missing it starts again with no cache, which replaces the steps. If one is missing then too, as when the image is damaged, the build is `corrupt`.

**What followed.** A pack whose bytes had changed [still passed](rebuild-uses-changed-pack.md).

**Test.** `test_a_cached_step_that_has_lost_a_pack_is_taken_again` in `scenarios/builds/test_troubles.py`.

**Cost.** Such a build walks its result's metadata, and makes one request for each pack.
