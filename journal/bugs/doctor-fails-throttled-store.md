# `doctor` failed a sound store that throttles

**Found by** the third independent test of operators' tools, from an older lead.

**How it showed.** At 50 requests a second, `doctor` gave up after 10 s on a store that a server accepted after 18.

**Cause.** Its limit for one finding also bounded the few hundred requests that test conditional writes.

**Fix.** That test has the whole `--timeout`.

**What it does not mend.** A race counts only if neither write is throttled. At 30 requests a second, on a loaded machine, the test of the store ran over 2,000 races and had not ended within two minutes.

**Test.** `test_doctor_passes_a_store_that_throttles` in `scenarios/outcomes/test_slow_stores.py`.

**Cost.** A store that answers reads and no writes takes 30 s to diagnose, where it was 10.
