# Damage that a background job met can be forgotten (open)

**Found by** an independent review of [the fix for such damage](damage-in-background-is-scored.md).

**How it showed.** A job got `EIO` from a damaged file, and the next `exec` or `enter` exited 0. Either the host had been reloaded in between, or the command before had itself been `interrupted` for damage.

**Cause.** A reload does not hand over the workspace's `last_damage`. And a check that finds damage erases the time of the last check, so the next command looks back only to its own start.

**Fix.** None was tried.

**Tests.** `test_a_reload_forgets_no_damage_that_a_job_met` and `test_a_job_that_meets_damage_again_interrupts_again` in `scenarios/test_forgotten_damage.py` are the expected failures.
