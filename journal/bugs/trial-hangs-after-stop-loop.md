# A trial never ends beside a loop of `kill -STOP -1`

**Found by** the independent test of the known bugs.

**How it showed.** It had not ended after 420 s.

**Cause.** A command's `timeout_sec` began only once `start` had returned, which it never did for a command that was stopped as it began. And Harbor sets no limit on emptying its directories between steps.

**Fix.** The limit covers the whole call, and `empty_dirs` has that of the adapter's other chores. A limit on every command outside a phase would have killed a step's `setup.sh`. The trial now ends with no valid reward, and is not recorded as disturbed.

**Test.** `test_a_trial_ends_although_every_new_process_is_stopped`.
