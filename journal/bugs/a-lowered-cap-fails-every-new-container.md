# Once a host's cap on memory was lowered, no container started

**Found by** a tester of 0.9.

**Cause.** Each start sets the limit of all containers from the caps above. Version 1 refuses a limit below what is in use, and that failed the start as `internal`.

**Fix.** The old limit stays, and each later start tries again. To set it to the present use would have had the new container's first page kill a neighbour.

**Test.** `test_a_lowered_cap_on_memory_fails_no_new_container`.
