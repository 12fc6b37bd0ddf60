# File calls from JavaScript timed out in an outage

**Found by** a tester of 0.8.

**How it showed.** `exists`, `list` and the like ended as timeouts.

**Cause.** That SDK does not send its timeout, and the front watched only calls that had one.

**Fix.** They are guarded as transfers are.

**Test.** `test_a_file_call_with_no_stated_timeout_hears_of_an_outage`.

**Cost.** None.
