# `roll_back` mounts after its block has ended

**Found by** the independent test that followed the manual as a trainer.

**How it showed.** One of eight commands timed out under `asyncio.gather`. The block's pause fenced the other seven, which rolled back, and were still held 25 s later.

**Cause.** The list of forks did not remember that its block had ended.

**Fix.** The end takes such calls out of the queue, waits for those under way, pauses what they mounted, and deletes the session of one that did not finish. Later calls raise `Invalid`.

**Test.** `test_a_roll_back_queues_until_its_block_ends`.
