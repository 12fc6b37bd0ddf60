# A drain's pause lost a stall that nobody had been told of

**Found by** a tester of 0.8.

**How it showed.** A host froze for 5 s, and was then drained with `--pause`. The sandbox moved, and its verifier ran with no warning.

**Cause.** Only the host had the count, and the front copied it to a label only before its own pauses.

**Fix.** The session now keeps the stalls of its ended leases. The front adds those to the live lease's, and its label says how much of that total has been told. Stalls of under 2 s now add up across leases too, as they do for the adapters.

**Test.** `test_a_stall_is_not_forgotten_with_its_lease[eviction]`.

**Cost.** A commit for each warning, and one call fewer for each pause.
