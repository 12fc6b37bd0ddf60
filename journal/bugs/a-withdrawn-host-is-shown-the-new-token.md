# A withdrawn host was shown the new token

**Found by** a tester of 0.8, by reading.

**How it showed.** While an authority was replaced, a server showed its new `host-token` to any host that it still trusted. The manual's only remedy was to cut that machine off first.

**Cause.** There were two. The manual's steps replaced certificates and tokens together, so the new token was in use while the old authority was trusted. And a connection was checked only as it opened, so one that was busy outlived the trust in its peer, whatever the order of the steps.

**Fix.** A node forgets its connections when its `ca.pem` changes. The steps now drop the old authority before any new token is shown. At first they did so only on nodes, and a tester saw a running Python client show its new token to a withdrawn server, so step 4 has clients too. That tester went through the steps under load, and none of 104 calls failed. Keeping a token for each authority would allow the old order, but it would need old secrets beside the new ones on every server.

**Test.** `an_open_connection_ends_with_the_trust_in_its_authority` in `crates/common/net/tests/links.rs` fails without the first. No test walks through the manual's steps.

**Cost.** Each change of `ca.pem` makes a node connect again to each peer that it calls. Calls under way finish on the old connection.
