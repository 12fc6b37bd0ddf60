# `ADD` gave whatever the image's `tar` made of an archive

**Found by** the fix of [an archive's capabilities](add-archive-drops-capabilities.md), which left two faults, and the independent test of operators' tools, which found a third.

**How it showed.** Each build succeeded. A member's access list was gone. Under busybox's `tar`, every directory had the build's time. An unlisted directory below a set-group-id one had the mode 2300, which shut everyone out.

**Cause.** The archive was unpacked in a container, so the result depended on that image's `tar` and on the rights of a step. Unlisted directories were told by a mode that a umask gave them, and `mkdir` adds the set-group-id bit to that.

**Fix.** The server reads the archive itself, with the reader that it has for images' layers, and puts each member straight into the step's tree. Only decompressing is left to a container, so a plain archive needs no host and no program. The rules are those of Docker's `Unpack`: the destination is the root for every symlink, a directory replaces a symlink of its name, and an unlisted directory is root's.

**What was rejected.** More flags for GNU tar, and a `touch` of each directory after busybox's. That would have been a third list of cases. Decompressing in the server would have added two decoders, and taken a caller's bomb out of the container's quota.

**What failed.** The first version kept `COPY`'s refusal of a file in a directory's place. The independent test of the fix found an archive that had built before, with `d/` and then the file `d`. The directory is now removed, as Docker removes it.

**Test.** The tests of `ADD` in `scenarios/builds/test_unfaithful_results.py`.

**Cost.** An archive's `bin/` now replaces a symlink `/bin`, as under Docker, where it used to go through it. Every cached step is taken once more.
