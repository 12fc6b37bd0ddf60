# A reload with a mistyped bucket ended a host's mounts

**Found by** the independent test of operators' tools.

**How it showed.** The bucket's name was mistyped in a host's configuration, and SIGUSR2 was accepted. Each mount's next save met `NoSuchBucket` and ended its lease.

**Cause.** The trial of the new program never reached the store.

**Fix.** The trial makes the proof in [host-left-on-old-bucket](host-left-on-old-bucket.md) with the host's servers, and refuses if the store turns its write down or the servers do not find it. Comparing the setting's text was rejected, since a new route to the same store is a fair thing to reload.

An outage, or servers of an older release, decide nothing, and the upgrade goes ahead [if the settings are unchanged](reload-with-no-proof-takes-wrong-prefix.md). After an outage the successor has to pass the proof before anything of its is committed.

**Test.** `test_a_reload_onto_another_store_is_refused` in `scenarios/stores/test_other_stores.py`, for a wrong bucket and a wrong prefix.

**Cost.** The trial takes one proof longer, or up to 5 s if no server answers.
