# While a server is out of connections, no time to live ends

**Found by** the tester of the fix for renewals at a full server, which brought it.

**How it showed.** With 2,150 waiting callers on a server of 2,018 places, four leases of 15 s that nobody renewed were still mounted after 60 s.

**Cause,** by reading. Every term stops at each tick at which the callers' share is full, whether or not anybody is turned away.

**Open.** No fix has been tried. Terms could stop only while callers really wait, or renewals could have a few places of their own.

**Test.** None yet.
