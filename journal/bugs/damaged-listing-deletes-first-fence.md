# One flipped bit in a listing made a leader delete a fence

**Found by** an independent test of the core.

**How it showed.** A proxy changed one digit of a slot's size in one listing. The leader deleted its log's first fence, and after the next restart the shard never opened.

**Cause.** Fences were told from other slots by their size in a listing, which has no checksum. The same file took any name in the listing of its checkpoints for one of its own packs, so a wrong digit there could delete a family's pack.

**Fix.** A listing now only suggests. A slot is deleted if it lies after the leader's own fence, where only that leader wrote, or if it has been read and is no fence. A pack must have the checkpoints' family in its name. The test for packs that are newer than the log asks the store again before it refuses a shard.

**Test.** `scenarios/stores/test_damaged_listings.py`.

**Cost.** A leader's first checkpoint reads the slots of earlier terms once more. One that cannot be decoded is kept.
