# A container that was killed between commands was silently replaced

**Found by** an independent test of containers.

**How it showed.** The next command ran in a new one without its services, and the trial was scored.

**Cause.** Only a running command heard of the death.

**Fix.** If no command was told, and the death was not its own doing, the next is `interrupted` without running. The one after that gets a new container. A sandbox of `enter` had the same fault, and has the same fix.

**Test.** `test_a_caller_hears_of_a_dead_container` in `scenarios/confinement/test_container_helpers.py`, and `one_command_hears_of_a_sandbox_that_was_killed_before_it` in `crates/cli/tests/commands/endings.rs`.

**Cost.** None.
