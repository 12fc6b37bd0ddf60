# Forks were refused with no deadlock, and left waiting in one

**Found by** the independent test of the core, as three bugs.

| how it showed | cause |
|---|---|
| Forks had waited 35 s behind busy trials. A host was cut off for 10 s, and three were refused. | The 30 s were those for which the count of leases had not changed. The capacity had only just fallen. |
| While one `resume --wait` polled a held session, no deadlock was broken. | Each poll was promised a place, which changed that count. |
| 282 trials under a limit of 300 each waited for 32 forks, for ever. | Only the parents of a team's first 256 calls at each server were counted. |

**Fix.** A server times the deadlock itself: every plan for 30 s must have found that no fork fits beside the parents. Each line keeps a count of all its forks' parents, and reports that with its youngest forks, which are the ones to fail. A stall, which still lets waiting forks pass, no longer counts promises.

**Cost.** A report has up to 256 more tickets for each team with a long line of forks.

**Tests.** `a_host_that_is_away_briefly_makes_no_deadlock_of_a_long_wait` and `a_deadlock_of_a_long_line_is_broken_although_small_calls_come_and_go` in `sim/sharing`.

**What is left.** The independent test of this fix found that a small fork which queues for a moment does fit, and so starts the 30 s again. No fix was tried. Leaving out the forks that the same plan lets in should do. `test_small_forks_keep_no_deadlock_alive` is an expected failure.
