# A container that was killed from outside was scored, if its command had met a limit

**Found by** reading `own_death`, on a lead from a review.

**How it showed.** A command outlived a child that was killed for memory, or that could not fork. Its container was then killed from outside. The outcome was exit code 137, in the first case with `out_of_memory`, where it should be `interrupted`.

**Cause.** Any kill for memory or refused fork since the command's start was taken for the cause of the container's death. That is true of gVisor, whose kernel is a process under those limits. Under runc a container dies only with its init.

**Fix.** Only a kill that may have hit the init counts, and a refused fork only under gVisor. The same rule judges a death between two commands.

**What is left.** On a host that can give commands no cgroups of their own, any kill for memory may still have hit the init.

**Test.** `test_a_command_that_met_a_limit_is_not_blamed_for_a_later_kill` in `scenarios/outcomes/test_container_deaths.py`.

**Cost.** None.

**A wrong guess.** The lead also named `is_mourned`, which would hide a later death if it were set for a live container. By reading, it is set only where the container is dead or is being killed, or a supervisor exits with no report. The init stands in for one that is killed, and a refused fork is reported.
