# A front of 0.8 that is left running makes sandboxes that no front opens

**Found by** the tester of [the fix that brought it](e2b-decrypts-copied-variables.md).

**How it showed.** An old front ran beside a new one, against the upgrade's steps. A sandbox that it made and paused was refused by the new front, and then not found by the old.

**Cause,** by reading. Settings of the old form are trusted only if they are older than the first new front, and nothing shuts old fronts out.

**Open.** No fix has been tried. The servers could refuse a session that has the old form.

**Test.** None yet.
