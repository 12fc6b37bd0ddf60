# The end of a command's input extended its time limit

**Found by** the developers, as what [the fix for unread input](input-that-is-never-read-keeps-credit.md) had left.

**How it showed.** `sleep 16` with a limit of 8 s exited 0, if its caller closed its empty input after an outage of 11 s.

**Cause.** The end kept the time that was on credit, since `cat` may have been waiting for just that.

**Fix.** The end keeps nothing. A command that has passed its limit without that time, and whose input has ended with none unread, is `interrupted`. Either score could be wrong there, and it takes a real outage to get there.

**What failed.** Finding out whether the end was read. Such a read moves no `atime`, and a write that faults leaves no empty buffer whose removal would show it.

**Test.** `test_an_outage_before_the_inputs_end_gives_no_wrong_outcome` in `scenarios/outcomes/test_command_clocks.py`. It replaces an expected failure that asked for `timed_out`, which would be wrong for `cat`.

**Cost.** A `cat` that is kept past its limit by nothing but a late end has no score, where it had its own.
