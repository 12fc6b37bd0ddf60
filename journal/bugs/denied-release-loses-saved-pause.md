# A pause under an expired token ended a saved lease as lost

**Found by** a later independent test of the core.

**How it showed.** A host's token expired, and was replaced 3 s after a `pause` began. All was saved, yet the pause was `fenced` and the session `held`.

**Cause.** Saves wait for a denied token to be replaced, but the release that follows them gave up at once.

**Fix.** The release waits too, until the lease is revoked or the host stops.

**Test.** `test_a_pause_waits_for_a_new_token` in `scenarios/sessions/test_ended_leases.py`.

**Cost.** None.
