# A failed `get` destroyed the old file

**Found by** the independent test of commands, and one other.

**How it showed.** The caller's disk filled. `get` failed, and the destination held part of the new file in place of the old one.

**Cause.** The pieces were gathered first, so that a changing file could do no harm, but were then copied with `File::create`, which truncates.

**Fix.** It writes a temporary file beside the name that the links lead to, syncs it and renames it. Pipes, devices and links in `/proc`, such as `/dev/stdout`, are written in place, since a rename would part them from their readers.

**Test.** `a_get_that_fills_the_disk_leaves_the_old_file_and_no_other` in `crates/cli/tests/remote/files.rs`. Its neighbour holds links, modes and descriptors to what they were.

**Cost.** An `fsync`, and room for both files. Other hard links keep the old bytes. A `get` that is killed leaves its temporary file.
