# The limit on a lease's commands is scored

**Found by** a later independent test of the clients.

**How it showed.** After 100,000 commands an Inspect scorer got exit code 126, and a right solution 0.

**Cause.** The adapters take any `Invalid` for the command's own fault.

**Fix.** That refusal has the code `too_many_commands`, and is a disturbance.

**Test.** `test_the_limit_on_a_leases_commands_is_not_scored`, in which a proxy gives the refusal.
