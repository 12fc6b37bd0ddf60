# A move or a fork's stop forgot a stall

**Found by** a tester of 0.8.

**How it showed.** A stall had failed only a background job. After a drain, or after Inspect's `stop`, the sample scored 0.

**Cause.** A lease's total is on its host, and nobody asked for it before the lease ended.

**Fix.** A move's answer has the old lease's total, also after a pause at a drain's deadline. A trial asks before it sets any session aside, which covers `restore` and `merge` too.

**Test.** `test_a_stall_that_no_command_has_met_is_not_forgotten`.

**Cost.** One call for each session that is set aside.
