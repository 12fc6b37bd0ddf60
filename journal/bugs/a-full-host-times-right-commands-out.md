# While a host was out of memory, right commands were scored as timed out

**Found by** a tester of 0.9.

**How it showed.** Four pools of workers kept all containers' memory full. Commands of 0.2 s in other leases reached a limit of 5 s, 16 times of 16, with no kill and no stall.

**Cause.** Each page that they asked for queued for the kernel's killer, which chose only the large processes. Only a kill counted as harm.

**Fix.** A command that fails or reaches its limit is `interrupted` if a cgroup above its container has run out of memory meanwhile. No container can bring that about alone, since it is offered less than all share.

**Not built.** To end a container whole at its first such kill would end the shortage sooner, but take every daemon from a lease that has lost one.

**Left.** Containers that only push out each other's cached files cause no such event, and that wait counts.

**Test.** `test_no_command_fails_with_a_score_while_its_host_is_out_of_memory`.

**Cost.** One brief shortage takes the score of every command that was running then and later fails.
