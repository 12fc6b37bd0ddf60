# An agent that deleted the verifier's upload had no score

**Found by** the independent test of clients.

**How it showed.** It left a loop of `rm -rf /tests`, and the trial ended with `RuntimeRequestError: NotFound`.

**Cause.** A `put` whose draft or directory had gone was `not_found`, which also stands for a deleted session.

**Fix.** A `put` makes whatever is missing, so such a failure is `invalid`.

**Test.** `test_a_draft_that_a_program_removes_is_no_missing_session` in `scenarios/transfers/test_unfinished_puts.py`.

**Cost.** None.
