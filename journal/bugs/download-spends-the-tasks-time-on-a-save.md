# A download spends the task's time on a save

**Found by** the independent test of the clients.

**How it showed.** A verifier of 1 s, with a limit of 8, built 60 MB beside a store of 5 MB/s, and a right solution got 0. With one server frozen for 4 s, up to 7 of 16 agents that downloaded one small file timed out, and got a valid 0.

**Cause.** Every download saved the whole workspace first.

**Fix.** A file is read from the live mount. For that, `get` also answers with its mode and time, unless its name is a symlink. A verifier's clock stands while its logs are downloaded, which under Docker takes no time. Counting the save as an outage would have let an agent void its timeout by writing.

**What is left.** An agent's own download of a directory, or of a file that is changing, still saves on its time. A shim cannot list a directory.

**Test.** `scenarios/adapters/test_waits_for_forklog.py`. Its first form held each upload for 12 s, and the save then never ended, so it narrows the link instead.
