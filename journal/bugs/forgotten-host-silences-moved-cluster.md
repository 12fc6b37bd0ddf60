# One forgotten host made a moved cluster's server refuse its clients

**Found by** an independent review of the fixes for restores.

**How it showed.** A cluster was moved to a new prefix, and one host was left running on the old. The new server, which had no host yet, took itself for the one that was astray.

**Cause.** A host said that it worked with another server if it had ever passed a proof.

**Fix.** It says so only if a heartbeat of its was answered in the last 4 s.

**Test.** `test_a_host_that_was_left_behind_silences_no_server` in `scenarios/stores/test_other_stores.py`.

**Cost.** A server that starts within 4 s of the old one's end can still refuse clients for up to 14 s.
