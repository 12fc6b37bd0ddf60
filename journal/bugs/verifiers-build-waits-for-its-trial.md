# A verifier's build waited for its own trial

**Found by** reading which callers queue.

**How it showed.** With every place for starts taken, a build's `RUN` waited beside the kept places. A Harbor trial of several steps holds its lease while its verifier's image is built.

**Cause.** A build's step was a start.

**Fix.** It queues as a running trial's call does. It waits for no other lease, so it always gives its place back.

**Tests.** `test_a_running_trial_can_build_its_verifiers_image` in `scenarios/queueing/test_room_for_forks.py`.
