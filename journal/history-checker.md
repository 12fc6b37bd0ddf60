# A history checker written from the documents alone

## The problem

The simulation runs the real logic, but not FUSE, the kernel's caches, signals, sockets or the
command line, and it was written with the code in view. So a second check was written from the
promises, the command line's contract and `docs/`, without reading `crates/`. It is in Python so that it cannot
share a line, or a misunderstanding, with the system.

## Design

**How to tell which writes survived.** Three ways were considered, and only the last was built.

| way | why not, or why |
|---|---|
| A counter in each file, as in a register test | Says nothing of order across files, renames or partial writes. |
| A hash of the tree after each step | A cut can fall inside a large `write`, which the kernel sends in pieces, and no hash was recorded for that. A mismatch also says nothing of what differs. |
| Self-describing blocks | Each 512 bytes are a function of the write's tag and the offset. A reader verifies every byte and records runs of tags. The check replays the steps on runs, can recognise half a write, and prints the file that differs. The price is that writes are multiples of 512 bytes. |

**Appends of a few bytes.** A byte has no room for a 48-bit tag. Recording such files as text would
put kilobytes into every sighting. So in files named `*.log` each byte is a 7-bit tag XOR noise for
its offset. One write in 128 then looks like its neighbour, which hides nothing over 600 steps.

**What the model cannot predict.** Inode numbers, ctimes and the clock's mtimes are recorded beside
the files, and only compared between sightings of one position. An mtime that `utime` set is in the model.

**Three ways to call.** Scenes speak in command lines, and one module turns those into calls of either
Python client. Every scene and check then covers all three. A key's hash picks the way, since an
import by archive and one by chunks need not count as the same request.

**Order without clocks.** Machines under test have their clocks skewed, so order comes from the
system's own claims, which are then held against each other. Epochs order leases. A position belongs
to the last lease that began below it, and must be a prefix of that lease's steps. A save must be in
the next lease's first position. Time is compared only between processes on one monotonic clock,
where it adds "a fork that began after the save returned". A bound on skew was not worth an option.

**Intent before action.** Steps, deletes and merges are recorded with `fdatasync` before they are
tried, and answers without it. Losing an answer makes the check weaker and never wrong.

**Keeping the checker alive on a dying mount.** Workers are processes: `msync` holds Python's lock,
and a child's `exec` closes inherited descriptors, so one frozen host could stall every thread.
Stores through `mmap` are made by `preadv` into the mapping, which turns SIGBUS into `EFAULT`. All
access goes through a descriptor of the mount's root, so that an unmounted path cannot pass for an
empty workspace.

**Merges have a reference.** The worker knows each merge's ancestor by construction, and the check
applies the documented rule by path. Renames come from the inode numbers that each side's
mount showed. The sides make no new hard links, whose rules do not go by path.

## Bugs found

| bug | how it showed | outcome |
|---|---|---|
| `syncfs` returned 0 and saved nothing. | "saved by syncfs": 143 of 347 checked, seeds 2 to 4. | Fixed in f3b46ea: mounts are `fuseblk` where a plain one is not told. |
| After a server restart, `resume --host H` of a frozen or dead host was `not_found`: a definite no, and the same kind as "the session is gone". | "no false refusal", seeds 2 to 7. | Fixed in e134f2b: host names are remembered durably. |
| `export` said `corrupt` of an intact chunk, while the store was damaging replies. | "no false refusal", four times, seeds 3 and 4. | Fixed in e4e6312: a chunk is corrupt only if the same damage keeps coming back. |
| In a mount that is ending or dead, `open`, `mmap`, a store, `munmap` and `close` can all succeed from the kernel's caches. The store is lost, and a repeated `pause` exits 0. | "saved by pause", three times, seeds 6 and 7, each after SIGTERM to the host. | Since 0c13838 `open` fails in an ended mount. The rest is stated in `docs/promises.md`: no FUSE daemon can refuse a store, and `msync` does fail. |
| With `fuseblk`, SIGKILL of a host during an unmount left it unkillable. The kernel waits for an answer to `FUSE_DESTROY` (`umount2`, `fuse_kill_sb_blk`, `fuse_conn_destroy`), the threads that would answer are dead, and the waiting thread keeps `/dev/fuse` open. A program in another of its mounts hung too. It came with the fix for `syncfs`. | "the cluster recovers", once in 105 kills, seed 6. | Fixed in 0c13838: the connection is aborted before the unmount. Then 366 kills, each up to 60 ms into a pause, left none stuck; that loop was not run on the old build. |
| An `export` whose session is deleted and collected under it says `corrupt` ("the store has no pack"), and not `not_found`. Nothing was lost. | "no false refusal", once, seed 4. | Fixed in 0d0fad3. |
| A refused merge did not list what was added under a removed directory, if that directory conflicted too. | "conflicts are refused", four times, seed 2. | Fixed: both are listed. |

## Where the checker was wrong

- **A pass that meant nothing.** The first run, of 25 s, passed `syncfs` ten times out of ten,
  since another save usually comes before anyone looks. A scene now exports the saved head straight after
  each kind of save, and every worker opens with one of each scene. With that, 12 of 18 failed in 35 s.
- **A common breach hid a rare one.** The report showed five breaches for each promise, and the false
  `corrupt` was behind 17 of `not_found`. It now shows two of each wording.
- **`EROFS`.** A stopping host refuses changes with it, and the checker took that for a wrong file.
  It is now allowed for changes only, and a new check makes any error a breach if the mount takes a
  change afterwards.
- **A store is not finished when it returns.** See the last bug. It now counts as finished only if the
  mount takes another change after the page is written back.
- **`fenced` is final for commands, not for a host that has yet to hear.** After a 90 s freeze, an
  `fsync` with nothing left to save returned 0 although `forklog sync` had said `fenced`. All six
  steps were in the next lease's start, so it told the truth. That is now allowed only if the steps
  were saved and the mount had not yet failed.
- **A takeover that says `fenced` has still taken over.** One onto a dead host ended a live mount, and
  the checker had counted only successes as causes.
- **The merge reference, three times.** It looked only one level below a removed directory, then missed
  additions when the target had changed that directory, and wanted two links joined although an
  exclusion gave them different bytes. The manual was right each time.
- **A trim excused any `not_found`.** A made-up history in its tests caught that one.

## Runs

`python3 -m checker run --seed N --seconds S`, with a dev build, three clusters at a time on a
32-core machine at a load of 50 to 90.

| build | seeds | seconds | faults that struck | breaches |
|---|---|---|---|---|
| before 09edd10 | 2, 3, 4 | 300 | 591 | `syncfs`, host `not_found`, false `corrupt` |
| e8ec339 | 5, 6, 7 | 400 | 736 | `syncfs`, host `not_found`, `mmap` |
| d9645ed | 5, 6, 7 | 400 | 706 | host `not_found`, unkillable host |
| edccb3e | 2, 3, 4 | 570 | 1,072 | false `corrupt`: three from damaged replies, one from a deleted session |
| 47ef2dc | 4, 6, 7 | 130 | 278 | none, once the check of `fenced` was corrected |

The runs on edccb3e checked 5,556 saves, 4,816 positions as prefixes, 640 zombies, 3,634 sightings
through forks, 1,063 merges and 3,487 repeats of keys, and broke none of the five promises.

At `93a0303`, after the last fixes to servers and hosts, eleven runs of 300 or 420 s on quiet 8-core
machines, with a release build, all passed: 2,628 faults struck, and they checked 33,323 saves,
29,202 positions as prefixes, 3,194 zombies, 13,751 sightings through forks and 4,436 merges.

One run of 25 minutes at `fda0690` passed too.

The build of the eleven runs passed on eight separate machines with TLS: a store, three servers and four hosts,
for 260 s. They went through three partitions, three one-way partitions, a host paused for 90 s and
a server for 15 s, power cuts to the store, a server and two hosts, two clocks set ten minutes wrong,
and a server's machine destroyed and replaced. That run checked 1,257 saves, 110 zombies and 142
merges. In an earlier one a host's clock was three hours fast, and it did almost no work, presumably
because S3 refuses a signature that far from its own time. No promise broke then either.

With the SDK, metadata and directories added, and 16 to 32 workers on 12 to 18 cores of a busy machine:

| build | seed | seconds | faults that struck | calls | file operations |
|---|---|---|---|---|---|
| near f48fa6a | 4 | 420 | 313 | 45,494 | 236,025 |
| 2510796 | 7 | 480 | 384 | 77,801 | 302,709 |
| 49c1ec2 | 8 | 400 | 332 | 69,866 | 275,670 |
| 9744cc6 | 9 | 420 | 341 | 58,938 | 242,545 |
| c552204 | 10 | 150 | 129 | 41,390 | 141,421 |

Seeds 4 and 8 met the faults of the merge reference above, and their records pass the corrected one.
The others passed.
