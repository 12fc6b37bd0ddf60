# A freeze stopped all of a lease's writers for as long as an outage lasted

**Found by** an independent test of the overlay.

**How it showed.** The store held back its packs. One program wrote bytes that it had mapped from an inherited file, and so waited inside `write`. A save then began its freeze, and a second program, which needed nothing from the store, stood still until the packs came. The wait counted as a stall, so no outcome was wrong.

**Cause.** `FIFREEZE` first holds back new writers, and then waits for the calls in flight. We had suspected copy-ups. They do hold the disk while they read the lower on Linux 6.1, but not on 6.12 or 7.3. A fault on a write's own buffer does on all three.

**Fix.** Before a freeze, the cut waits until the lower has answered the requests that it had then, or no thread of the lease is waiting for a page or a lock. We first waited only for requests older than 250 ms, which left that much of a window.

**What is left cannot be removed.** A call can enter the disk just before the freeze, and ask the lower just after. The kernel's wait for it is uninterruptible and has no time limit, and no call tells who is in flight. Killing the waiting program ends it, so the end of a lease is not held up.

**Test.** `test_writers_go_on_while_another_waits_for_the_store`, for a mapped buffer and for a copy-up.

**Cost.** A freeze beside a program that reads cold data begins up to one fetch later. If only reads from the store fail, such a lease's save waits for them, unless it needs no freeze.
