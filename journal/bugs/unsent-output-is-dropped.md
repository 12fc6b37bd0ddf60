# Output that nobody was sent was dropped

**Found by** the independent test of commands.

**How it showed.** A caller died, and its command ended within 10 s. After 72 MiB of other output the repeated key got `[forklog left out 9 bytes]`.

**Cause.** The dead caller's call went on waiting in the shim, and its answer counted as sent.

**Fix.** The shim ends a wait when the host hangs up, which that does when its own caller goes.

**Test.** `test_output_that_nobody_was_sent_is_kept` in `scenarios/commands/test_kept_output.py`.

**Cost.** A descriptor for each waiting call.
