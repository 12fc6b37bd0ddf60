# `--network out` reaches the host's own addresses (open)

**Found by** the developers.

**Cause.** The helper connects from the host's network namespace, to any address but the loopback's and link-local ones.

**Why it stays.** No fix was built. The packet filter could drop the host's addresses as it drops those, but the manual of 9e01e68 promises that `out` reaches them, Docker does too, and a model's proxy on the host relies on it. No filter can keep that promise and close the way. A list of networks closes it for a session.

**Test.** `test_the_way_out_does_not_lead_to_the_host` in `scenarios/test_host_addresses.py`, an expected failure.
