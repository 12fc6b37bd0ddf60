# Should the overlay be the default?

## Problem

[The overlay](overlay-cuts.md) was built behind `--file-system overlay`. Four conditions were to decide whether sealed sessions of images get it unasked. This is the test of them, by someone who had written none of it.

| condition | result |
|---|---|
| no breach in 100,000 operations under faults, and the tests pass on Linux 6.1 and 6.12 | holds for the overlay's own tests |
| real tools give what they give on overlayfs | holds, but for the listed differences |
| no case of `rollout` is slower than on FUSE | **fails** for [`database`](overlay-speed.md) |
| an hour's test finds no loss, wrong answer or way out | **failed** at first, and has held since the fixes |

## What reading found

All four suspicions were true, and no test or run of the checker had shown any of them. Each now has a test that fails on the old code.

- [A store to a page that was mapped during a cut was lost](bugs/overlay-misses-stores-to-a-new-mapping.md), although `sync` had succeeded.
- [`get` gave the start of a longer version.](bugs/overlay-get-gives-the-start-of-a-longer-file.md)
- [A program was blamed for a full host.](bugs/overlay-blames-a-direct-write-for-a-full-host.md)
- [A freeze waited for the store.](bugs/overlay-freeze-waits-for-the-store.md)

The last two are narrowed and not closed, and their entries say why.

## The checker

`run --sealed` takes a few shell steps between two kills: 568 in one run. It tests the gate, and would need hours for 100,000 operations of six kinds. So `run --overlay` has a C program make random calls, each of which changes the files in one step. The same calls are then made in a plain directory, which stands in for a model. That compares the answers too, and lets any saved position be checked as a prefix.

| release build, Linux 7.3 | calls saved | faults that struck | positions compared | breaches |
|---|---|---|---|---|
| 420 s | 334,815 | 266, of which 55 filled a host's disk and 38 killed a host | 709 | 0 |
| 300 s, after the change to how containers start | 62,102 | | 117 | 0 |

Each container has 24 MiB, and in half of the rounds a second program reads 100 MB in a loop, which makes the cgroup reclaim tens of thousands of times. The machine's load was 100 to 160. In the first run, mappings were too short-lived to test much, as the next table shows.

A check that cannot fail shows nothing, so three faults were planted, and each run for 30 s.

| fault | caught |
|---|---|
| an unfrozen cut is never checked for changes | yes |
| the gate hears of no sync call | yes |
| a cut ignores mappings | **not at first.** The program's mapped files were soon removed or written, which hid the loss. It is caught since one file is changed only through a mapping |

Its first run found one difference. Asking an inherited file for an extended attribute that it lacks gives `EOPNOTSUPP`, where Docker gives `ENODATA`. That is the price of [a lower that says it has none](overlay-layers.md#extended-attributes), and the other choice makes searches three to four times slower. `tar`, `rsync`, `cp`, `getcap` and `getfacl` take the two alike, so it stays, and the manual lists it.

## Older kernels

`scripts/on-kernel` ran Debian's 6.1.197 and 6.12.124 with cgroups of version 2, emulated, at over a minute a test. Each of the 44 tests of `scenarios/overlay` has passed on both, but in several runs and on three builds, and never all in one. The rest of the suite was not run there.

| | 6.1 | 6.12 |
|---|---|---|
| `run --overlay` | 9,681 calls, no breach | 28,589 calls, with no wrong answer. The run failed, since an export stayed unavailable. We had given it one server, which it froze for 90 s |
| failures in a test's set-up | some, whose reports were lost with their machines | `cluster up` timed out behind the proxy, and a test of a full disk lost its lease early, which was a race of the test's |

Both comparisons with a plain directory first failed on 6.1. Its overlayfs has no `O_TMPFILE`, under Docker too, so they now leave that out before 6.10. `test_twin.py` then passed only with its plain directory moved to ext4, since tmpfs has no `user.` attributes there. That change is not in the test.

### With the program on `block_rq_error`

Every lease later came to depend on [a BPF program](bugs/overlay-blames-a-direct-write-for-a-full-host.md) that had run only on 7.3. So a release build of f0905606 went to the same two kernels. Thirteen tests passed on each at the first try, and none failed.

| file | tests that passed on both |
|---|---|
| `test_faults.py` | the failed read and the failed direct write on a roomy host, which need the program; both cases of a full host; a lost write; the quota; a host that dies in a cut; a killed shim |
| `test_cuts.py` | files through both kinds of fork, under runc and crun; a lease that changes nothing; a cut beside a busy writer |
| `test_sync_calls.py` | its one test |

We stopped `test_differences.py` for lack of time, after three passes on 6.1 and four on 6.12. The other tests and the checker were not run again.

The packaged unit runs a host as root with no filter of calls or capabilities, and the manifest's host is privileged, so both allow the program. We read that, and ran neither. We had guessed that the kernel's lockdown would forbid it. On 6.12 it did not, at `integrity` or at `confidentiality`. Both were set after the boot, and a kernel that boots locked down was not tried.

**A host that cannot attach the program still offers overlays.** On 7.3 we had `strace` fail `perf_event_open` in one of two hosts.

| call | result |
|---|---|
| `resume --host` there | `unavailable` once its timeout has passed, with `cannot trace the kernel's block_rq_error: Operation not permitted`. The host logs that too, but said nothing as it started |
| `fork --resume` of four | all end up on the other host, two at the second try |
| a sealed session on FUSE there | mounts |
| `doctor` | finds nothing wrong |
| `resume --takeover --host` there | **ends the healthy lease, and then fails** |

A takeover is rehearsed so that it gives up no lease for a mount that cannot be made, but `Host::rehearse` reserves only the FUSE mount. By the code, a host without `mkfs.ext4` has the same gap. It is not fixed. The rehearsal should make the disk too, and a host should try one as it starts and tell placement the result.

## Real tools

| comparison | result |
|---|---|
| `checker.tools_twin`: git, make, tar, rsync, du, cp, pip, npm, cargo, Go, Java, dpkg, SQLite and PostgreSQL, in a session, its fork, that one's fork and after a pause | all 14 print what they print under runc on overlayfs |
| `checker.git_twin --overlay`, with git 2.39 and 2.56 | no seed of 119 differs, but for two in which git printed the host's name. One more broke off, since its container did not start in time at a load of 160 |
| eight scripts of faults that overlays have had elsewhere | 48 of 57 checks are as on ext4. The other nine are four differences that the manual lists: `mknod` of 0:0, the high half of a new inode's number, a read-only mapping, and `EXDEV` for a long path |
| access lists, capabilities, set-id bits, 15 TiB of hole, 66,000 subdirectories and a depth of 3,000, through two forks, with few and with many attributes | as on FUSE, but for a directory's link count and `du` of sparse files |
| `checker.exec_twin` on an overlay | 267 commands agree, 15 differ as the manual says, and 20,786 saved paths are alike |
| the container scenarios, with `FORKLOG_TEST_FILE_SYSTEM=overlay` | about 305 pass. About 20 cannot: they need `splice`, `enter`, an upgrade in place, or an `fsync` that waits. gVisor's and the heavy ones were left out, and those that use the lease's path were given the overlay's |

The reference was wrong twice before we were. With overlayfs's plainest options, `git mv` of an inherited directory fails there and `du -x` counts a tenth of the files.

The container scenarios found a bug of all sealed sessions: [the first datagram got no answer](bugs/a-sealed-containers-first-datagram-gets-no-answer.md).

## Decision

**It stays off by default.** A database is slower on it, since each `fsync` is real I/O through a loop device and an inherited file is copied whole. The plan for that case was to give FUSE to sessions that have services or inherit a large database. The first half is easy. For the second we found no sound rule:

| rule | why not |
|---|---|
| Look for large files in the base at `create` | It takes time by the size of the tree, and most large files are never written. |
| Look at each fork | A session could then change its behaviour between two turns. |
| Look for known paths, such as `/var/lib/postgresql` | A list of places misses SQLite, and any database that the task makes. |

A default would also make every host with an adapter's lease refuse an upgrade in place, and it would rest on a first independent test that found a loss at once.

[`overlay-by-default.patch`](experiments/overlay-by-default.patch) is the change, and passed `scenarios/overlay/test_choice.py` when it was written. It chooses an overlay if every host that could take the session offers one, the session has no service, and the image has no loader for 32-bit programs. The rest of the suite has not run with it, and it leaves the manual and the help's reference as they are.
