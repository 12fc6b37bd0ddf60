# Files that differed only through their mounts' owners conflicted

**Found by** the history checker, as a conflict that its model did not have.

**Cause.** One user wrote the same bytes through two mounts, and was the owner of only one. The first file is stored as belonging to whoever owns the next mount, and the second to that user's number.

**What was rejected.** Any fix. The two files differ in what `stat` shows, in every later mount whose owner is someone else, so taking either would silently change the other's owner. The conflict is the right answer, and `--keep-target` or `--take-source` settles it. Nothing was changed.
