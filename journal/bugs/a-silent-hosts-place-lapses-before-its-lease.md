# A silent host's lease gave up its place before it could lapse

**Found by** reading the code.

**How it showed.** A lease with a `--host-timeout` of over ten minutes stopped counting after ten, so its team could start another and pass its limit.

**Cause.** The ten minutes were a constant from before that flag.

**Fix.** A silent lease counts for ten minutes or its host's timeout, whichever is longer. It costs one read of the lease's terms as it falls silent.

**Test.** `a_silent_hosts_lease_counts_for_as_long_as_it_cannot_lapse` in `sim/sharing`.
