# A host aborted at its first large reply if it could start no thread

**Found by** a tester of 0.8.

**How it showed.** A neighbour had taken the last process ids. A command then printed 1 MB, the host panicked, and all its leases were lost.

**Cause.** The runtime for offloaded work was built at its first use, and Tokio panics if it cannot start a worker.

**Fix.** Every node builds it as it starts.

**Test.** `test_a_hosts_first_large_reply_needs_no_new_thread` in `scenarios/overlay/test_neighbours.py`.

**Cost.** A node has an idle thread for every two cores from its start.
