# Damage that a background job met was scored

**Found by** the independent test of users' work.

**How it showed.** A job that an agent had left running got `EIO` from a damaged file between two commands. No call failed, and the reward was 0.

**Cause.** A command was `interrupted` only for damage since its own start.

**Fix.** The check reaches back to the last command's check. A shim keeps that time, and `enter` keeps it in a file in the lease's registration.

**Test.** `test_damage_between_two_commands_interrupts_the_next` in `scenarios/outcomes/test_command_damage.py`.

**Cost.** Damage that anything else meets in the mount, such as a `get`, also interrupts one command.
