# Inspect's `timeout` killed with no SIGTERM first

**Found by** a later independent test of clients.

**How it showed.** A `git commit` that timed out left `index.lock`, and the sample scored 0 where the wrapper of Docker's provider gave 1.

**Cause.** That provider uses `timeout -k 5s`, and `spares_daemons` sent only SIGKILL.

**Fix.** It sends SIGTERM and SIGCONT to the group, and SIGKILL if the first process is still there after 5 s of the command's clock.

**Test.** `test_a_commands_timeout_lets_it_remove_its_lock` in `scenarios/adapters/test_inspect_scores.py`.

**Cost.** Such a timeout can take 5 s longer.
