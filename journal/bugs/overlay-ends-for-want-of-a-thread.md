# Overlay leases ended when their host could start no thread

**Found by** a tester of 0.8.

**How it showed.** Twelve seconds without process ids ended six leases with "the disk has failed", three of them idle.

**Cause.** Each cut runs on a new thread, and any error of a cut gave the lease up.

**Fix.** A cut that could not begin is told apart from one that has failed, and is tried again every 100 ms for as long as the lease lasts. A standing thread for each lease would also have saved during the shortage, but its table of descriptors would have had to follow each new shim.

**Test.** `test_a_cut_waits_for_a_thread` in `scenarios/overlay/test_neighbours.py`.

**Cost.** Saves, and the outputs that wait for them, stand still during such a shortage.
