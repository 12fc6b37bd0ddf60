# A move that committed after its timeout lost its trial

**Found by** reading, and then reproduced with a proxy that keeps a copy of the request.

**How it showed.** A workspace's move off a draining host got no answer. Its lease was still live, so the client went on there. The copy then committed, and the next command was `fenced`, "because a roll-back has replaced it".

**Cause.** The client took silence for a refusal, and began each later move with a new key.

**Fix.** A move that got no answer is kept. Before any further call the same request is sent again, since only its answer covers the earlier copies. While that fails too, calls raise `Unavailable` and are not sent. So a late copy can never commit in the middle of a command.

**Rejected.** To treat the move as one that must succeed: an idle workspace would then lose its trial to any outage that outlasts the timeout.

**Test.** `test_a_move_that_commits_after_its_timeout_loses_no_trial` in `scenarios/clients/test_moves.py`.
