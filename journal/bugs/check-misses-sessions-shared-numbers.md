# `check` missed a session whose files share inode numbers

**Found by** the fix for [built files' numbers](built-files-share-inode-numbers.md), which left it.

**How it showed.** 0.6.0 built a base with one `COPY`, and a session of it made a file. Both files had one number, and `check` found nothing.

**Cause.** Only bases were searched, and one step alone makes no duplicate.

**Fix.** The search of a base also says whether its stored count is below a number in use. Only then could 0.6.0 give a number out twice, so only such a base has its sessions searched, each at its saved head.

**What is left.** A duplicate that only an earlier position has is named once that is forked.

**Test.** `check_names_a_session_that_gained_a_repeated_number_under_0_6` in `crates/cli/tests/old_stores/built.rs`, on a store that 0.6.0 wrote.

**Cost.** `check` lists the sessions once more, and reads all the metadata of each that has such a base.
