# A container's limit on processes was its host's

**Found by** the developers, as what [the sessions' limits](../session-limits.md) had left.

**How it showed.** A command that started 100 processes passed, and failed once its session was resumed on a host with `--container-processes=64`.

**Cause.** The number was neither offered to the servers nor recorded.

**Fix.** It is one of the defaults that `create` records with a family, from the commonest kind of host, and every host gives a session that number. It goes at the end of the heartbeat, of the family's row and of the calls that start a container, where older nodes do not look.

**Options that lost.** As a host's maximum, like memory, lowering the flag everywhere would leave sessions with no host, and no flag of `fork` could move them.

**What is left.** A family whose defaults an earlier release recorded, or whose row such a server has written again, has no number and gets its host's.

**Tests.** `test_a_session_has_one_limit_on_processes` and `test_a_fork_keeps_its_familys_small_limit_on_processes` in `scenarios/commands/test_command_surroundings.py`.

**Cost.** About two bytes in each of those. A host's flag no longer bounds a session that was made with a larger number.
