# An outage started a task before its entrypoint was done

**Found by** a later independent test of clients.

**How it showed.** The store was silent for 12 s while an entrypoint saved a file. The agent then found its service not ready, and got a valid 0.

**Cause.** The wait for the entrypoint ran on the wall clock, from before its start, and nothing counted outages until that was over.

**Fix.** The wait begins once the entrypoint has started. The probe begins before that, so [an outage that holds it up](outage-under-tasks-own-timeout-is-scored.md) takes the score away.

**Test.** `test_an_outage_starts_no_task_before_its_entrypoint_is_done` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** Such a trial has to be run again.
