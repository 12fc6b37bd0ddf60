# A kill of `enter`'s process group left processes running

**Found by** the independent test of commands.

**How it showed.** After `timeout -s KILL forklog enter`, what the command ran under `setsid` went on writing.

**Cause.** The supervisor, which would have killed it, was in that group.

**Fix.** It leads [the command's own group](kill-0-reaches-siblings.md).

**Test.** `test_a_kill_of_its_callers_group_leaves_no_process` in `scenarios/commands/test_command_jobs.py`.

**Cost.** None.
