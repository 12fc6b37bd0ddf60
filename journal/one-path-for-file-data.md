# One path for file data

## Problem

After a successful save, a fork must hold what the mount shows. The mount shows the kernel's pages
and a fork holds our bytes, and scripts found four ways to make them differ:

- A `write` waited at the gate of a cut, and a later write-back of the same page passed it. The write
  then undid a store that the kernel took for saved.
- A direct write changed our bytes and not the page, and a write-back brought the old page over it.
- A punch did the same, in the four races that the [inotify watch](edges-of-holes.md) had left.
- A killed write changed the page and never reached us.

The last was reported as needing a mapping. On Linux 7.3 it does not: a plain `read` showed the bytes
in 10 of 10 files. Reading `fs/fuse` of 6.1 and of a recent kernel gave two more of its kind: a write
that we refuse, and a store past the end of a file that later grows.

## The design

A file's bytes change only by way of its cached pages, in the kernel's order. Writes and stores then
meet in the page, where the kernel orders them, and every request just carries a copy of that page.

| case | options | chosen |
|---|---|---|
| a write, then a write-back | Put all requests in one queue, which makes a flush wait for the gate. Patch the waiting write with the newer bytes. | The write-back waits for that one write, and takes it past the gate. The kernel already orders every other pair. |
| a direct write | Refuse it at `open`, which we never hear. Refuse the write, which breaks databases. | Answer that 0 bytes were written. The kernel then writes the rest through its cache. The two requests differ by `WRITE_LOCKOWNER`. |
| a punch | See below. | Refuse it. |
| bytes that are only in a page | Adopt them with `NOTIFY_RETRIEVE`, which skips the pages that 6.1 marks as not up to date, and copies whole files. | Drop the file's pages. |

A script that races 12,000 direct writes with stores now loses none.

## Why holes are refused

The kernel clears its copy after our answer and never says when. We designed two exact ways round that,
and built neither.

- Ignore write-backs of a punched page until the kernel has read it again. That is right only for whole
  pages, needs a set of ranges for each file, and would lose stores on a kernel with large folios.
- Apply the hole, mask write-backs, drop the pages, answer, and drop them again. That costs two child
  processes for each punch, and lets any program keep the host in the one state in which a kill hurts.

NFS 3 and many FUSE file systems refuse holes too, so programs expect the error.

## Finding a killed write

The kernel takes an unread request back without a word. But it numbers requests in the order of their
queueing, so the next one shows a gap. Only `FORGET` is numbered out of turn. The gap does not name a
file, so we keep the set of files that could be written to unannounced: those for which the kernel has
asked about `security.capability`. Evicting a file takes it out of that set, so a kill costs each written
file one eviction at most.

A save waits for all of them. After 5,000 new files and one kill that took 16 s on a loaded machine,
and a kill of any request leaves the same gap. Hearing `FLUSH` would name the dead program's files, but costs
a round trip for every `close`. Dropping older files in bulk with no lock has the race below. For a while a save
waited only for the 256 files that were written last, which took 1.1 s. But a killed write to an older file then
showed in the mount after the save, so we went back.

## Dropping pages safely

Our first plan was to send `NOTIFY_INVAL_INODE` for each file. Reading the kernel showed two faults.

- A write fills its page, unlocks it, and only then is queued. If the page is dropped in between, a reader
  caches the old bytes for good, which is worse than the fault. So the notice is sent only while a request
  that holds the inode's lock is unanswered. A visitor's `chown(-1, -1)` makes one for any user, with no
  inotify event. A program's `fsync` has to serve too, since it holds the lock that the visitor would wait for.
- The notice waits for our own answers with the device open, so a killed host would never finish dying. We
  first had a child process send it, and believed that only the one mount would hang. A test showed that the host
  still could not die: its visitor waited for the `chown`, on the device that the child kept open. The child now
  uses a clone of the device, and a watchdog process fails every request once the host is gone. If both are
  killed with the host, the mount hangs until it is unmounted by force, which the next host does. An ordinary
  user cannot force an unmount, so a host also writes to the connection's `abort` file.

A visitor finds the file by its number, in a directory that only visitors can look up. A file handle would be
simpler, but needs root. At first these aliases were in the root directory, whose lock every lookup needs. We saw
that an `fsync` of the root could therefore not wait for evictions, and missed that any other `fsync` could deadlock:
an `unlink` of its file takes the root's lock and then waits for the file's. The hidden directory is opened when the
mount is made, and costs a second descriptor in the visitors' table.

A `rename` locks two files, so it can hold a stale one while it waits for one that is in `fsync`. Nothing tells us
who holds a lock. An `fsync` therefore stops waiting once no file has been evicted for 5 s and none is being evicted.

Whole runs of the mount tests under emulation had seemed to hang on Linux 6.1 and 6.12, at a load average above 100.
At about 60, with the stacks of blocked tasks printed every 100 s, they showed only slow progress.

## The gate stays

We looked for a design with no gate. Cutting first and adding the pages afterwards saves a store without
the write before it. Applying changes at once and holding their answers needs a flush during which nothing
new arrives, and a loop that starts processes never allows one.

The gate lost its exceptions instead. It used to give up after 1 s, or after three flushes. A truncation
must still pass it, but the kernel asks for a file's capabilities before each truncation that follows
another, and before it stops the file's write-back. That question now waits, so the flushes end by themselves.

## Starved saves

A flush went round until one brought under 256 writes, which three busy 64 MiB mappings never allow. A
kernel that passes `syncfs` on has already waited for every page, so one round is enough, and any other
gets four at most. That limit [lost pages](flushes-that-miss-nothing.md), and is gone. An `fsync` beside those mappings went from over 30 s to 1 s, on a busy machine.

Tiny overwrites were quadratic because finding the extent under a byte scanned back over the length of the
largest extent, through all the extents that the same save had just made. A save now reads only the saved
tree, and the lookup bisects when it meets many extents. 10,000 bytes take 0.2 s.

## The tests can fail

We switched off each of five rules in turn: the order of writes, the path of direct writes, and the three kinds of
stale page. Each made one test fail. The store past the end fails only on 6.1, since 7.3 clears those bytes itself.

## Still weak

- After a killed write, the mount can show its bytes just after an `fsync` that gave up waiting behind a `rename`,
  or that ran before an upgraded host had opened the hidden directory again. The fork is right.
- Where the kernel does not wait for page writes in `syncfs`, a flush can miss pages that a truncation holds
  back until its thread runs again.
- On 6.1 a failed write marks its page as not up to date even if it is dirty, and a `read` before our eviction
  overwrites the stores in it. The mount and the fork agree, and we cannot see it happen.
