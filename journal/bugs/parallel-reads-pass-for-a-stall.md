# Parallel reads on a narrow link passed for a stall

**Found by** one failure of `test_an_idle_commands_own_reads_do_not_pass_for_a_slow_store`.

**How it showed.** Sixteen cold reads shared 8 Mbit/s, and their command was `interrupted` after 39 s, with a patience of 25 s.

**Cause.** A read showed progress only by being answered. Reads that share a link fairly are all answered at about the same time, so the gap between answers can be that of all their bytes.

**Fix.** While some lasting transfer of the host advances, a wait for a read counts a tenth towards giving up. To count nothing would let a sibling's traffic hold a stuck command for ever. Following each fetch to the leases that wait for it would be exact, and was not built.

**Test.** `a_read_is_given_up_later_while_data_arrives` in `crates/hosting/exec/src/excuses.rs`.

**Cost.** On a busy host, a command whose read is stuck is given up as much as ten times later.
