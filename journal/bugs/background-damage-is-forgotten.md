# Damage that a background job met was forgotten

**Found by** an independent review of [the fix for such damage](damage-in-background-is-scored.md).

**How it showed.** A job got `EIO` from a damaged file, and the next `exec` or `enter` exited 0. Either the host had been reloaded in between, or the command before had itself been `interrupted` for damage.

**Cause.** A reload did not hand over the time of the workspace's last damage. And a check that found damage erased the time of the last check, so the next command looked back only to its own start.

**Fix.** The workspace counts the operations that fail for damage, and a hand-over carries the count and the time in a trailing field. A shim, and each user of `enter`, remembers the count of which it has told, and any other count interrupts a command.

**Options that lost.** Keeping the time of a check that found damage would compare two ages that are read in turn, so the same damage could interrupt two commands.

**Tests.** `test_a_reload_forgets_no_damage_that_a_job_met` and `test_a_job_that_meets_damage_again_interrupts_again` in `scenarios/outcomes/test_forgotten_damage.py`.

**Cost.** One more request to the mount for each command, once it has met damage. Damage from before a lease's first command now interrupts that one, and a lease that is used through both `exec` and `enter` tells each.
