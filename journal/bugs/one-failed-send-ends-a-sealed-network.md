# One failed `send` ended a sealed container's network

**Found by** a review of 0.8's design, and then shown by a tester of 0.8 with an injected error.

**How it showed.** After one `ENOBUFS`, every request of the lease timed out, with plain exit codes.

**Cause.** The threads that carry frames returned at their first error, and nobody looked at their results.

**Fix.** They cannot fail any more. An error costs one frame, and they end only with the network's helper or the lease.

**Test.** `test_a_network_outlasts_one_failed_send`.

**Cost.** None.
