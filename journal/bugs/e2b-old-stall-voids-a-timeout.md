# A brief stall of an idle sandbox voided a later timeout

**Found by** a tester of the fixes for 0.9.

**How it showed.** A host froze for 1.5 s while nothing ran. Ten seconds later, a command that ran into its own timeout got "Do not score it".

**Cause.** The front counted a call's stalls from the total that it had last heard, which could be minutes old.

**Fix.** It counts from the total that the host gave as the call entered, less the time for which the call had then waited.

**Test.** `test_an_idle_sandboxs_brief_stall_voids_no_later_timeout`.

**Cost.** None.
