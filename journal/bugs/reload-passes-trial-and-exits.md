# Two settings passed a reload's trial and then stopped the host

**Found by** the fourth independent test of operators' tools, which tried 35 odd settings.

**How it showed.** With `check = true`, or over 32 KiB of `hide`, in the configuration, a reload ended every mount. They had been saved first.

**Cause.** The new program took `check` as an order to check its settings and exit. The length of the hidden paths was checked only at a real start.

**Fix.** A program that has inherited mounts ignores `check`, and the trial checks the hidden paths.

**Test.** `test_no_setting_passes_a_trial_and_then_stops_the_host` in `scenarios/nodes/test_late_edits.py`.

**Cost.** None.
