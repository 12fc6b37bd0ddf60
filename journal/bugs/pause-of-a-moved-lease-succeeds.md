# A pause of a lease that had moved succeeded

**Found by** a tester's recorder, on this release's [new moves](../moves-decided-by-the-cluster.md). No release has it.

**How it showed.** Eight leases of 6,476 calls had both a successful pause and the cause `rolled_back`. Their sessions were still mounted.

**Cause.** A move now releases its lease, and any pause of a released lease passed for the repeat of one that had succeeded.

**Fix.** A caller's pause of a lease that a move has released is `fenced`, as it was in 0.8.

**Test.** `a_pause_that_a_move_has_overtaken_is_fenced`, in `sim/moves`.

**Cost.** A pause reads one more row.
