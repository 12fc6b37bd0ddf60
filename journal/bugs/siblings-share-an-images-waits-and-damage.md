# Leases shared the waits, the damage and the locks of an `--image`

**Found by** the review of what the journal had left open.

**How it showed.** A sleeping command outlasted its limit while a sibling waited for the store. Damage that one lease read interrupted all. Of two processes in one lookup, the second outlived its lease's pause.

**Cause.** They had [one mount](../shared-lower.md), and the kernel does not say for whom it reads a page.

**Fix.** Each lease has its own mount, which ends with it. Counting by caller would miss a second waiter, who sends no request. Leases that an older host hands over go on sharing.

**Test.** The two former expected failures in `scenarios/commands/test_shared_images.py`, and `test_damage_in_an_image_interrupts_only_its_reader` in `scenarios/commands/test_container_files.py`.

**Cost.** The kernel caches what a lease reads of the image once for that lease, within its memory limit, and no lease finds the kernel's cache warm. The host has one more connection to serve for each such lease. The host's own cache is still shared.
