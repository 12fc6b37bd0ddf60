# A reload with a mistyped address of the store ended leases

**Found by** an independent review of the fixes for restores.

**How it showed.** The port of a host's store was mistyped, and SIGUSR2 was accepted. The new program could save nothing, and so could not be reloaded again.

**Cause.** An address at which nothing answers looks like an outage, and the trial let an outage pass.

**Fix.** If the settings of the store have changed, or the running program is of an earlier release and does not say, the trial must complete a write. With the same settings an outage still decides nothing.

**Test.** The third case of `test_a_reload_onto_another_store_is_refused` in `scenarios/stores/test_other_stores.py`.

**Cost.** Such a reload is refused during an outage of the store, and has to be asked for again.
