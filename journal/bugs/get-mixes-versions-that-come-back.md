# `get` gave a version that never existed, of a file that was changed and changed back

**Found by** the developers, who had listed it.

**How it showed.** A program flipped two bytes of a mapped file, so that the second was never set without the first. Among 300 calls, `get` gave just that state in two of three runs.

**Cause.** Two equal readings passed if the file's size and change time stood still. A store to a mapped page moves neither at once.

**Fix.** On FUSE the mount now takes in such stores after the second reading, and the file's edition must be the one from before that reading. So nothing was overwritten while it was read.

**Left.** An overlay has no editions, and only a freeze of all its writers shows a store to a page that is already dirty. We did not try that.

**Test.** `test_changes_that_are_undone_give_no_mixed_version`. Its race cannot be forced, since both readings lie inside one call.

**Cost.** Each `get` on FUSE asks its mount two more questions.
