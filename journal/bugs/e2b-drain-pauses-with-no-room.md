# A drain paused sandboxes that had nowhere to go

**Found by** a tester of 0.8.

**How it showed.** One free place made the front pause every idle sandbox of a draining host, and the rest then queued. A polled watcher was dropped at a drain's deadline with no word.

**Cause.** The front had its own copy of the decision to move: a look at the hosts, a survey that passed over its helpers, a pause and a resume.

**Fix.** It asks by `roll-back` with `unnoticed`, as the Python client does, on condition of the sandbox's phase. Its own copy is gone.

**Test.** `test_a_drain_pauses_no_sandbox_that_has_nowhere_to_go` and `test_a_drain_drops_no_watcher_silently`.

**Cost.** A refusal costs a commit, so a front asks about a sandbox every 2 s at most. A transfer that a drain's deadline cuts off now leaves its sandbox evicted.
