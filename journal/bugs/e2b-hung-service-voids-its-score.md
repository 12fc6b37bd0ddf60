# A hung service voided its own score

**Found by** a tester of 0.8.

**How it showed.** A request to a server with a full backlog got "Do not score it".

**Cause.** The shim gave the same `unavailable` for a container that was starting and for a connection that its program did not accept.

**Fix.** The second has the code `not_accepting`, which the front answers with 502.

**Test.** `test_a_hung_service_is_no_failure_of_forklogs`.

**Cost.** None.
