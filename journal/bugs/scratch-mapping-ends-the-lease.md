# Stores to a file with no name ended the lease

**Found by** the independent test of outcomes.

**How it showed.** With default settings and no fault, a command filled one column of a 4 GB matrix that was mapped from an unlinked file, as `numpy.memmap(TemporaryFile())` does. It was `fenced`, so it had no score, and its unsaved writes were gone. A trainer that retries such a trial would do so for ever.

**Cause.** The extents of a file with no name stay in the host's memory. Past its share of that and 64 MiB more, a write-back was refused, and a refused write-back fails the workspace.

**Fix.** It is the rule of [the quota](stores-past-the-quota-end-the-lease.md): stores that were made are kept, and the next ones are prevented. No write-back is refused for this memory. Once stores have added a sixteenth of `--unsaved-memory-mib` past the share, a descriptor that can write gets no page of a file with no name, and each such file loses its cached pages when it is next written back. The program gets `SIGBUS`. At four times that overdraft no descriptor gets one, which stops a program that brings its pages in through a second, read-only one.

| Option | Why not |
|---|---|
| Refuse only holes, as the quota does | A store to the middle of written data splits an extent, and so takes twice the memory of one to a hole. |
| Compare what the session holds with its share | The share shrinks as neighbours take theirs. A session that had stored nothing would then fail to read its temporary files. Only what was added while there was no room counts. |
| Keep the end of the lease as a last resort | A command could still reach it with a large file that is all cached. Without it the memory is bounded all the same: a page must be cached to be stored to, and adds at most two extents, which are charged 1 KiB together. |

**Test.** `test_a_scratch_mapping_leaves_the_lease` in `scenarios/outcomes/test_scratch_mappings.py`. `stores_to_a_file_with_no_name_are_kept_and_later_ones_fail_until_there_is_room` in `fuse/kernel/mapped_pages` covers holes, written data and the second descriptor.

**Cost.** Past the overdraft, a `read` of an uncached page of any of the session's unnamed files can fail with `ENOSPC`, until the large one is closed.
