# Behind several fronts, a drain failed sandboxes that one front would have moved

**Found by** a tester of 0.9.

**How it showed.** With three fronts, 8 or 9 of 20 sandboxes began a long command on a draining host and lost it at the deadline. About 5 of 160 moves failed a command that had never started.

**Cause.** Each front's sweeper was refused for commands that ran through the others, and a refusal kept its requests from trying for 2 s. A request that skipped the try could then be overtaken by another front's move.

**Fix.** Sweepers and requests each wait only after their own refusals. A request learns how many commands its lease has had as it enters. If it is fenced, and the lease's last survey has the same count, nothing of it has begun, and it enters again. A staged upload can be read twice for that.

**Test.** `scenarios/e2b/test_e2b_moves_between_fronts.py`.

**Cost.** Up to twice as many refusals, each a commit, for a sandbox that cannot move. A streamed watch that is overtaken still fails.
