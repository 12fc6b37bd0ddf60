# `pkill sleep` took a trial's score away

**Found by** a later independent test of clients.

**How it showed.** The agent signalled the container's first command, which was the image's own `sleep infinity`, or one whose output the entrypoint had redirected. The trial had no score. Under Docker that is process 1, and ignores the signal.

**Cause.** A death by a signal was passed over only if the adapter had seen its own idle command start.

**Fix.** Once the task has begun, any signal counts as the agent's doing, apart from those of a crash and a kill for memory.

**Test.** `test_an_agent_that_kills_the_idle_command_is_scored` in `scenarios/adapters/test_harbor_scores.py`.

**Cost.** If the first command is a server, it stays dead, where Docker's would have ignored a signal that it does not handle.

**Later** the entrypoint [became process 1](entrypoint-is-not-process-1.md), and then [in forks and under gVisor too](../whose-doing-an-end-was.md). This guess is deleted.
