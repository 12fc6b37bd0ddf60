# In an outage, a command with an open input outlasted its limit and succeeded

**Found by** the independent review of [the fix for held input](outage-holds-input-until-time-limit.md), which caused it.

**How it showed.** `exec --time-limit 3 -- sleep 6` with the store frozen for 7 s exited 0, and with `</dev/null` 124.

**Cause.** An input that was open and empty stopped the clock, whether or not any was on its way. Each look at the clock in an outage also gave back a tick too much, out of the time that the command had waited before it.

**Fix.** Such time is on credit, and is kept only if input, or its end, arrives afterwards. A command that ends past its limit without that has timed out, and what it left running is killed. The extra tick is given once for each outage.

**Options that lost, and what is left.** The caller cannot say what it is holding until the outage is over, and a pipe does not show a reader that polls. So the command still runs on during the outage, and only its outcome is put right. Two gaps were left for [a later fix](input-that-is-never-read-keeps-credit.md).

**Test.** `test_input_that_never_comes_extends_no_time_limit` in `scenarios/outcomes/test_command_clocks.py`, and two in `crates/hosting/exec/src/clock.rs`.

**Cost.** None.
