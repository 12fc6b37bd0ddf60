# A download spends the task's time on a save

**Found by** the independent test of the clients.

**How it showed.** A verifier of 1 s, with a limit of 8, built 60 MB beside a store of 5 MB/s, and a right solution got 0. With one server frozen for 4 s, up to 7 of 16 agents that downloaded one small file timed out, and got a valid 0.

**Cause.** Every download saved the whole workspace first.

**Fix.** A file is read from the live mount. For that, `get` also answers with its mode and time, unless its name is a symlink. A verifier's clock stands while its logs are downloaded, which under Docker takes no time. Counting the save as an outage would have let an agent void its timeout by writing.

That left an agent's own download of a directory. A new call, `walk`, has the shim list what is below a live directory, in pages that bring the files of up to 64 KiB with them. It keeps no state: paths come in order, and the last one is the cursor. Larger files come by `get`, which now names the inode. Without that check, a directory that became a symlink between the two calls would have had root read another file for the agent.

Each piece of a `get` waits for the store, and holes come as zeros. So a directory of over 64 MiB, or with over 256 such files, is still saved and exported, and so is one in which a file is being overwritten. That save now counts as [latency](harbor-limits-count-ordinary-latency.md), which a limit leaves out up to a bound, and which voids nothing.

**Cost.** A small directory's files are each of one version, but no longer all of one moment, as with `docker cp`. A program that computes in the background gains the time of a save that is still needed.

**Tests.** `scenarios/adapters/test_waits_for_forklog.py` and `test_live_downloads.py`. The first form of one held each upload for 12 s, and the save then never ended, so it narrows the link instead.
