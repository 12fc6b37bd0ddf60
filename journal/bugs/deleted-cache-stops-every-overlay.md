# A host mounted no overlay once its cache directory was deleted

**Found by** a tester of 0.8.

**How it showed.** Every resume failed until the host was started again, although the manual lets that directory be deleted at any time.

**Cause.** Disks and spools are made there, and only the start made the directory. The check for room was silently off too.

**Fix.** The directory is made with each such file, and room is measured at the nearest directory that exists. The directory of blocks is not made again, since a sandbox that is already running has no cover over a new one. So the host caches in memory only until its next start, as before.

**Test.** `test_an_overlay_is_mounted_after_the_cache_has_been_deleted` in `scenarios/overlay/test_neighbours.py`.

**Cost.** One `mkdir` for each disk.
