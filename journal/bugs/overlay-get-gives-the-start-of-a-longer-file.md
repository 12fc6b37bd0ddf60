# `get` on an overlay gave the start of a longer version

**Found by** an independent test of the overlay.

**How it showed.** A program kept a list in a file, and lengthened it by overwriting the closing bracket. `get` gave a list with no bracket, which the file had never been.

**Cause.** FUSE records whether a file was overwritten. An overlay does not, so bytes that read the same twice passed if the file had grown. But the size came from before the first reading. The two readings showed only that those bytes had once been the *start* of the file.

**Fix.** The first reading comes before any piece, and follows the file until `lseek` says that it is at the end. Ext4 answers that under the file's lock, so not in the middle of a write. Bytes that are the same before and after that moment were the whole file then. If the end is not reached in 2 s, the file is given only if it does not grow.

| option | why not |
|---|---|
| Refuse every file that has grown | A service's log could never be fetched. |
| Take the size after one pass, without following | The bytes that came during the pass are then read too late, and the bracket is among them. |
| Read it from a cut | It is exact, but each `get` of a busy log would freeze all writers. |

Equal readings cannot tell a file that was changed and changed back, exactly in step with them. That is so for directories on both file systems too.

**Test.** `test_a_file_that_grows_as_it_is_rewritten_is_fetched_whole_or_refused`.

**Cost.** A file that does not change is still read twice, and one that grows three times. The first piece waits for the first reading.
