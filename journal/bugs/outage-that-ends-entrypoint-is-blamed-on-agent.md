# An outage that ended the entrypoint was blamed on the agent

**Found by** the independent test of the clients.

**How it showed.** A service gave up in an outage of 8 s. Of 36 samples, 2 had `EntrypointEnded`, and so the lowest score.

**Cause.** The probe was still in its back-off when the end was recorded, and Inspect keeps a sample's first error.

**Fix.** The adapter asks the host for its count of outages before it records that end.

**Test.** `test_an_entrypoints_end_after_an_outage_is_not_the_agents_doing` in `scenarios/adapters/test_entrypoint_endings.py`.
