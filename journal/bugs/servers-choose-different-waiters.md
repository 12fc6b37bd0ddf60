# Two servers chose different calls for the same places

**Found by** the simulation of the queue under faults, during the fixes of the queue.

**How it showed.** With no fault under way, two waiting calls took a team to 7 leases under a limit of 6. In other seeds a start passed an older one of its team by 10 to 25 s.

**Cause.** Servers see a change up to 0.1 s apart, and one change can reorder the winners. Each let in its own winner at once. Also, a call that was let in before the hosts had reported their freed places lost its promise, and younger calls took it.

**Fix.** A server announces a call as chosen, and lets it in if it is still chosen 0.3 s later. Chosen calls come first on every server, in one order. A call that finds no room on the hosts keeps its promise for 7 s. An older call inherits the turn of a younger one like itself.

**What failed.** Making a start wait only for the pending winners of its own team, or for those with more headroom, still broke the order within 12 seeds. It cannot help when the two plans have different winners.

**Cost.** With several servers, a queued call starts 0.3 s later.

**Tests.** `sim/sharing`, in `faults.rs`.
