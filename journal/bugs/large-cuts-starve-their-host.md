# Overlays with many files starved their host, and outgrew its memory

**Found by** a tester of 0.8.

**How it showed.** Twenty-five leases on one core each made 50,000 files. Their commands reported outages of up to 35 s, and none had a save after 40 s. Eighty such leases took a host to 2,190 MiB, where its settings allow 1,920.

**Cause.** Every lease's cut ran at once, beside the workers that answer calls, and a reading without a freeze went on to its end although a busy writer had spoiled it. The host kept about 0.25 KiB for each file.

**Fix.** Cuts of 2,000 new inodes or more take turns, one to a core, and a turn lapses after 10 s, since a cut can wait for the store. A reading without a freeze stops at the first new ctime. The map of known inodes is packed, and names and hashes are kept encoded.

| a debug build on 23 busy cores | peak, MiB | 10 s later |
|---|---|---|
| turns and a packed map | 2,098 and 2,202 | 1,337 |
| encoded contents too | 1,824, 1,876 and 1,907 | 1,086 |

On one core no command reported an outage any more. But saves need the host to have more than one container's share of that core, which no order of cuts can give it. With the containers' common cgroup, 15 of the 25 had a save after 40 s. What the host keeps for each file is still in no budget. Moving it to a file would leave about 32 bytes for each.

**Test.** `a_turn_waits_for_another_to_end_or_to_lapse` in `crates/hosting/fuse/src/overlay/turns.rs`. No test of the repository measures the memory.

**Cost.** A large save can wait behind others.
