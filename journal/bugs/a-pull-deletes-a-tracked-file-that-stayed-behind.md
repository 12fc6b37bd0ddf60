# A pull deleted a committed file that had stayed behind

**Found by** a tester of 0.8.

**How it showed.** A child committed a file that its parent ignored. It reached the parent unstaged, and stayed behind in the parent's merge into the root. The child's own merge then did not bring it, and its pull deleted it.

**Cause.** `could_stay_behind` took whatever an ancestor tracks for merged, although the link's source was a later state that did not track it.

**Fix.** A file that a link names by itself is trusted. If the link has only its directory or its ending, the pull is a conflict. [The design](../merges-at-second-hand.md) has the options.

**Test.** `a_tracked_file_that_a_later_state_ignored_is_kept_or_conflicts`.

**Cost.** That conflict.
