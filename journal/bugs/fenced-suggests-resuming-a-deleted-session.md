# `fenced` suggests a resume of a session that has been deleted

**Found by** using the product as a newcomer would.

**Cause.** Every `fenced` had the same hint, whatever had ended the lease.

**Fix.** A server leaves the hint out if the session is deleted, or a roll-back has replaced the lease. A host cannot know either, so it points to `forklog show LEASE`.

**Test.** `test_fenced_suggests_a_resume_only_if_the_session_is_there` in `scenarios/sessions/test_roll_back.py`.
