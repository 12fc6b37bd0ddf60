# A late copy of a waiting resume applied after its refusal

**Found by** the independent test of the control plane.

**How it showed.** A queued resume was refused as `held`. Its delayed first copy then mounted the session for nobody.

**Cause.** The refusal was filed under a digest that included `wait`, which differs between copies.

**Fix.** `wait` is taken out before the one digest that serves both the key and its refusals.

**Tests.** `test_the_refusal_of_a_waiting_resume_stops_its_late_copy` in `scenarios/queueing/test_late_copies.py`.
