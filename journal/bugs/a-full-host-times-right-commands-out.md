# While a host was out of memory, right commands were scored as timed out

**Found by** a tester of 0.9.

**How it showed.** Four pools of workers kept all containers' memory full. Commands of 0.2 s in other leases reached a limit of 5 s, 16 times of 16, with no kill and no stall.

**Cause.** Each page that they asked for queued for the kernel's killer, which chose only the large processes. Only a kill counted as harm.

**Fix.** A command that fails or reaches its limit is `interrupted` if a cgroup above its container has run out of memory meanwhile. A container is offered less than all share, so its own processes alone do not bring that about.

A second tester showed two holes. A wrapper that exits with 0 hid its test's timeout, so a shortage that spans a second now takes any outcome away. And a background job met a shortage between two commands, so the next command answers for that if it fails.

**Not built.** To end a container whole at its first such kill would end the shortage sooner, but take every daemon from a lease that has lost one.

**Left.** Containers that only push out each other's cached files cause no such event, and that wait counts.

**Tests.** `test_no_command_fails_with_a_score_while_its_host_is_out_of_memory` and `test_no_shortage_of_memory_hides_behind_an_exit_of_0_or_between_commands`.

**Cost.** One brief shortage takes the score of every command that was running then and later fails.
