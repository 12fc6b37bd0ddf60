# A `put` whose key ended with `+` wrote nothing

**Found by** an independent review of the fixes.

**How it showed.** Over HTTP, a call with the key `solution-c++` answered 200, and its file kept the old bytes.

**Cause.** [The fix of a failed `put`](known-get-and-put-leave-halves.md) took that ending to mean that the file goes on in the next call, though keys are free text.

**Fix.** The mark is `+file-goes-on+`, which no key ends with by chance.

**Test.** `test_a_key_that_merely_ends_with_a_plus_holds_no_file_back` in `scenarios/commands/test_refused_commands.py`.

**Cost.** None.
