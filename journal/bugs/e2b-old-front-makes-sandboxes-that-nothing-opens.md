# A front of 0.8 that is left running makes sandboxes that no front opens

**Found by** the tester of [the fix that brought it](e2b-decrypts-copied-variables.md).

**How it showed.** An old front ran beside a new one, against the upgrade's steps. A sandbox that it made and paused was refused by the new front, and then not found by the old.

**Cause,** by reading. Settings of the old form are trusted only if they are older than the first new front, and nothing shuts old fronts out.

**Why no version shuts it out.** A front is an ordinary client. It calls `/v1/` with its callers' own tokens and names no release, exactly as 0.8's Python client does, which must go on working. A server could know it only by the form of its labels, which would be code for one old program.

**Fix.** Nothing is lost any more. While an old front runs, it decrypts any copy anyway, so the line belongs where the last one stopped, and only an operator knows when that was. The refusal now says to stop that front and delete the base `e2b/bound-since`. Fronts no longer cache it, so the next call draws the line again and the sandbox opens. The upgrade's steps name the fronts.

**Test.** `test_what_an_earlier_front_stored_opens_but_no_later_copy_of_it`.

**Cost.** One more read for each lease of a sandbox of 0.8.
