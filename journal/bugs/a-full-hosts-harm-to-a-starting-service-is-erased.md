# A full host's harm to a starting service was scored

**Found by** a tester of 0.9.

**How it showed.** A service was refused a fork for the host's limit in its first second. The lease's first command found no server, and exited with 1, 20 times of 20.

**Cause.** The container was judged before the services started, and the command from fresh counts after that. Nobody answered for the time between.

**Fix.** A command answers for the host's shortages from where the last judgement ended.

**Test.** `test_a_refusal_to_a_starting_service_is_not_scored`.
