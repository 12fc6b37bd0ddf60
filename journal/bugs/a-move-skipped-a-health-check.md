# A trial's turn came before its restarted service was up

**Found by** a tester of 0.8.

**How it showed.** After a move or a `restore`, Harbor's verifier ran before the check of `task.toml` had passed. A second move with no finished command between waited for no check at all.

**Cause.** Harbor runs its check once, by itself. And a move reset what the client knew to a lease without services.

**Fix.** Every lease starts through `_start_services`, which has all of the task's checks. A move keeps the plan's services.

**Test.** `test_each_lease_passes_harbors_health_check`, `test_a_second_move_waits_for_the_service_too`.

**Cost.** With `carry_on`, a move waits for the checks even if the entrypoint only idles.
