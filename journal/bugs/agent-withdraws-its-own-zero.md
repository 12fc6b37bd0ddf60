# A Harbor agent can turn its 0 into no score (open)

**Found by** the independent review of the rule that a disturbed trial has no score, which caused it.

**How it showed.** An agent nested 30 directories with long names in its logs. The trial had no valid reward, where three directories gave a valid 0.

**Cause.** Every exception in a download counts as forklog's doing, even `ENAMETOOLONG` on the trainer's disk.

**What is left.** No fix has been tried, and there is no test yet. The lead is to pass over such a member, as a FIFO is.
