# A host that once took its link for narrow stayed so

**Found by** a tester of 0.9, [on separate machines](../a-record-at-the-limits.md).

**How it showed.** Hosts whose cores were full, or that had just woken from a freeze, logged that their link is narrow, 20 times in two runs. Such a host then made one GET at a time, and a first command took up to 195 s, even after the load had ended. That wait counts against a time limit.

**Cause.** Two. The size of a piece grew only when a read filled it, and the mode ends at 160 KB, but the blocks of ordinary saves are smaller. And the probe that begins the mode timed its connections by the clock of the starved process, with the look-up of the store's name included.

**Fix.** A quick read that is smaller than a piece now adds a quarter of its bytes to that size, if it had to wait for its turn. The rate that it was seen to have still caps the size, so a link that really is narrow stays so. Counting every quick read was rejected: a lone packet crosses any link at once, and an idle host would forget what it knows. So was an expiry, for the same reason. The probe now asks the kernel whether each connection was answered, sent again, or slow. We could not bring the second cause about on one machine, except in its unit test.

**Test.** `small_reads_that_queue_find_out_whether_the_link_is_narrow` and `only_the_link_makes_a_connection_late`. We did not run those against the old code. The tester's script read 38 MB in 26.3 s before, and in 1.1 to 1.2 s in three runs after.

**Cost.** On a narrow link, some 150 reads of one packet each that queue together, with no larger read among them, now end the mode. It begins again once the link is full.
