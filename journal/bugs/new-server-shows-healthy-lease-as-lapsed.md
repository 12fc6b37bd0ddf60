# A new server showed a healthy lease as lapsed

**Found by** the second independent test of the core.

**How it showed.** A host was cut off from its server, and reached the store. The server restarted. `show` then said `live: false`, and `delete --label` deleted three of four sessions where it should have been `held`. The lease itself was safe.

**Cause.** A server read signs of life only while it missed a host, and it misses none that it has never heard.

**Fix.** It also reads them from 3 to 8 s after it has begun to listen. By then every host that it does not hear has stored one, and from then on it misses them.

**A second fix.** An independent test got past that with an outage of the store in those seconds, and with a host that was found dead and then woke. So a server now reads a host's signs before it shows a lease as not live, at most once a second for each host. The last test in the file below has that case.

**Test.** `a_new_server_shows_the_lease_of_a_host_that_it_has_never_heard_as_live` in `crates/testbed/sim/tests/signs_of_life.rs`.

**Cost.** About six listings at each start of a server.
