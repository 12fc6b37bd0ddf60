# Emptying a host's cache made commands exit 127

**Found by** the developers, and given a case by the independent test of commands.

**How it showed.** With the host's copies of images deleted, a running container's commands failed as their own doing.

**Cause.** The copy is the lower layer of its root, and was checked only before the container started.

**Fix.** The shim looks for the copy before and after each command. Once it is gone, commands are `interrupted`.

**Test.** `test_a_container_survives_an_emptied_cache` in `scenarios/commands/test_command_surroundings.py`.

**Cost.** Two `stat` calls for each command.

**Options that lost, and what is left.** A command that ends while the removal is still going on, and damage to single files, are not noticed. That would take a walk of the whole image for each command.
