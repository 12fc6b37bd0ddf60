# A spawn that nobody repeats leaves a holder past its term

**Found by** the recorded check of promises under faults.

**How it showed.** The store stood still for 7 s, and a `spawn --ttl` ended `unavailable`. Its commit landed later. Nothing was mounted, but a bare fork of the child was `held` for good. `@saved`, a resume and a delete worked. 9e01e68 does the same.

**Cause.** By reading, `carry_out` in `mounting/delivery.rs` returns when the commit outlasts its wait, so nothing gives the lease back.

**What is left.** It is open, with no fix tried and no test yet.
