# Checking the promises of release 0.6

This was done on `80cdc510`, once builds, services and teams had been added.

A recorder that shares no code with forklog noted every call, write and read on three servers and three hosts (a debug build, on eight cores of a busy machine) while nodes were killed, frozen, cut off, drained, upgraded and restarted, and the store failed. It then wiped every node and read all sessions again. In 180 s it saw 22,348 calls, 12,387 file operations and 57 faults, and no promise that it judges was broken. It covers the five main promises, keys, `merge-many`, `label`, and calls that wait under a quota. It does not judge time bounds, mappings, modes and times, merge policies, the order of the queue, builds or the adapters.

Of 14 kinds of false answer planted in that record, each tried in up to 12 places, the judge first caught 13. It missed a `sync` that succeeds after a `pause`, so it gained that rule, and the true record still passed. A `fsync` falsely said to succeed was once missed too, when it was planted in any failed `fsync`; it is now planted only where a write was lost. Separately, after 200 generations of forks with `gc` running and every node then wiped, a cold resume took 0.22 s with the latency of S3, and all 12.8 MB were right, as were generations 50, 100 and 150.
