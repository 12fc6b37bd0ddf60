# An expiry that met one `denied` was never tried again

**Found by** a later independent test of the core.

**How it showed.** A server's token for hosts had expired just when a mount's term ran out, and was replaced seconds later. The mount was never paused, and could not be renewed.

**Cause.** The pause repeated only `unavailable`, and a leader gives out each expiry once. [A release](denied-release-loses-saved-pause.md) had the same mistake.

**Fix.** It repeats `denied` too.

**Test.** `test_an_expiry_is_tried_again_after_a_denial` in `scenarios/sessions/test_ended_leases.py`.

**Cost.** None.
