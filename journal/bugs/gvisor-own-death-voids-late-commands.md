# Under gVisor, a container's own death voided a command that had just started

**Found by** the independent test of [the fix for losses](told-loss-hides-a-later-death.md). It is older than that.

**How it showed.** A daemon used up the processes, and gVisor died. A command that started meanwhile was `interrupted`, and not killed by signal 9.

**Cause.** A death was the task's own if the count of refused forks had grown since the command's start. gVisor takes a moment to crash, and this command started after the count had grown.

**Fix.** The container keeps a refusal as evidence until it has answered a command that started after it. Such an older refusal explains only a crash, which the exit status of gVisor or of its file server shows. So a kill from outside is not blamed on the task for it.

**Test.** `test_a_containers_own_death_voids_no_late_command` in `scenarios/commands/test_dying_gvisor.py`. It cannot force the race, but keeps four commands starting throughout.
