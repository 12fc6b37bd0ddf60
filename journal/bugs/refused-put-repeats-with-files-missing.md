# The repeat of a refused `put` succeeded with files missing

**Found by** the independent test of clients.

**How it showed.** A `put --key` of 30 files was refused at the quota. After the half copy was removed, its repeat exited 0 and wrote 10.

**Cause.** The calls before the refused one still counted as done.

**Fix.** A refusal marks the earlier calls of its series, and their repeat is `key_reused`.

**Test.** `test_the_key_of_a_put_that_was_refused_part_way_never_passes_for_done` in `scenarios/commands/test_refused_commands.py`.

**Cost.** Four bytes for each key.

**Options that lost, and what is left.** Forgetting those keys would let a late copy of one undo a later write.
