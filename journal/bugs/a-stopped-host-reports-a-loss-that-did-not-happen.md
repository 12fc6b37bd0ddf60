# A stopped host said that it could not save leases that it had saved

**Found by** a tester of 0.8.

**How it showed.** On a store that took 2.2 s for each request, a host that got SIGTERM named 7 to 15 of 24 leases as unsaved. All were whole.

**Cause.** The news that a lease has ended can overtake the answer to its last record. The host then asked again for one second, and took silence for a loss.

**Fix.** It asks until it has an answer, as the save itself would have.

**Test.** `a_pause_takes_no_slow_answer_about_its_last_record_for_a_loss` and `test_a_stopped_host_blames_no_lease_that_it_has_saved`.

**Cost.** If the servers go away in just that moment, the lease's end waits for them, as any last save does.
