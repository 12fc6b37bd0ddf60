# `drain --undo` cancelled the notice of a host that was stopping

**Found by** a tester of 0.8, by reading.

**How it showed.** It was not seen in a run. After SIGTERM a host gives notice by draining. An undo would have let it take new sessions, and kept its own from moving, until it paused them all.

**Cause.** A stop and an operator's drain shared one flag.

**Fix.** A host that has been told to stop refuses the undo as `held`.

**Test.** `a_stopping_hosts_notice_cannot_be_undone`, in `host/host`.

**Cost.** None.
