# Under gVisor, a container's own death voids a command that has just started (open)

**Found by** the independent test of [the fix for losses](told-loss-hides-a-later-death.md). It is older than that.

**How it shows.** A daemon uses up the processes, and gVisor dies. A command that starts meanwhile is `interrupted`, and not killed by signal 9.

**Cause,** by reading. A death is the task's own if a count of refused forks or of kills has grown since the command's start. This command started after the count had grown.

**Not tried.** The container could keep that evidence until it has been seen to live on, by answering a later command. Keeping it for good would blame the task for a kill from outside that follows a refusal which gVisor survived.

**Test.** `test_a_containers_own_death_voids_no_late_command` in `scenarios/commands/test_dying_gvisor.py` is the expected failure.
