# A busy writer kept a `sync` waiting for a pack that the store refused

**Found by** the independent test of [an earlier fix](later-writes-fail-sync.md), whose cost it was.

**How it showed.** The store refused one pack and took the others. Beside a writer of up to 8 MB/s, a `sync` with a timeout of 4 s gave up after 175 s.

**Cause.** A caller takes the holder's uploads for progress, up to four times the backlog. Every save waits for the refused pack, but the host went on sending later writes ahead, and the backlog grew as fast as they went.

**Fix.** A host sends nothing more ahead while a pack that has failed is not stored. What was already on its way still counts, the count then stands, and both clients give up by their old rule.

**Options that lost.** Leaving later packs out of the count would hide a retry that shares a slow link with them, and so bring the earlier bug back. A window of 16 packs past the oldest would still let a writer of 1 MB/s hold the caller for 48 s.

**What is left.** A pack that the store takes and never answers has failed only after 30 s of silence.

**Test.** `scenarios/outcomes/test_refused_packs.py` counts the packs that are sent after the refusal.

**Cost.** On a store that fails some writes, later data sets out only after their retries. That was not measured.
