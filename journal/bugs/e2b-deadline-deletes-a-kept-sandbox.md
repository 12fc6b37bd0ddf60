# A deadline deleted sandboxes that were to be kept

**Found by** a tester of 0.8.

**How it showed.** One with `on_timeout="pause"` was deleted if its host had died. One that a drain had evicted showed as paused, and was deleted too.

**Cause.** Deletion was the last arm of a match, for whatever no other arm named.

**Fix.** [The state machine](../a-sandboxs-life.md) deletes only in the phases `Starting` and `Running`, and writes `Kept` before anybody is told that such a sandbox is paused.

**Test.** `test_a_deadline_deletes_none_that_was_to_be_paused_or_shows_as_paused`.

**Cost.** An evicted sandbox keeps its storage until it is killed.
