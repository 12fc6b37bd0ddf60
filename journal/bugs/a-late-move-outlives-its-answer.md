# A late move still lost its trial, in two ways

**Found by** [a record](../experiments/late_moves_record.py) of seven workspaces under drains, whose `roll-back`s a proxy held back. The client gave up after 2 s. Within 90 s three workspaces were `fenced`, and another raised `unavailable` at every call. No host had failed. No write was lost, and no answer was wrong.

**Cause.** [A move that gets no answer](late-move-loses-its-trial.md) is repeated until it has one, and that left two gaps.

1. **To be queued was taken for an answer.** But only a refusal stops earlier copies. The workspace went on where it was, room appeared, and a late copy ended its lease.
2. **A move that had committed was asked about only once more.** If that timed out too, the failure was kept for good, although the new lease was waiting.

**Fix.** Every question about a move of the client's own choice may go unanswered, and is then repeated before the next call. A move that is queued after more than one copy is closed by a request of the same series that every server refuses, with a time to live of 0.

| option for the first | why not |
|---|---|
| send no call until the move has had room | A session with nowhere to go is better off where it is |
| take up the new lease when the old one turns out to be rolled back | The late copy may have ended a command or a process by then |
| have servers end a series whenever they queue it | It costs a commit for each poll of a full cluster |

**Tests.** `test_a_move_that_found_no_room_leaves_no_copy_to_commit_later` and `test_a_move_that_has_committed_outlasts_a_second_timeout` in `scenarios/clients/test_moves.py`. Both failed before. The record's seed then passed, with 27 moves.

**Cost.** One commit for a move that finds no room after a failed try.

**Still so.** If a proxy delivers a move's only copy twice, the second can commit after the first was queued. The trial then ends as `fenced`, with its files saved.
