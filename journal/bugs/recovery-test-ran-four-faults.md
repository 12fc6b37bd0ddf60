# The test of recovery ran four of its seven faults

**Found by** a review of loosened tests. Its predecessor, `every_acknowledged_save_is_read_back_after_every_fault`, had failed once after 109 s, and nothing says whether a save was lost or a wait ran out.

**Fix.** `simulated_hosts_keep_every_save_through_one_fault_after_another` now also has a killed server, sick hosts and a silent zone. A failure names its fault, and says "a save was lost", with the turns, or "a wait ran out", or "a sound host lost its lease".

**What is left.** The old failure did not come back in 11 runs on an overloaded machine, and is still unexplained. The three messages were not provoked.
