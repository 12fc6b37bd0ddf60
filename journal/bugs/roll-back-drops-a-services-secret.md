# `roll_back` started a service without its secret

**Found by** using the manual as a trainer would.

**How it showed.** A secret goes to a lease's services with the call `services`. After a lost host, `roll_back` gave a new lease, whose first command started them without it. Nothing was raised.

**Cause.** Nothing records such changes, by design, and the client did not keep them either.

**Fix.** The client keeps them with the mount. `roll_back` and `take_over` give them to the new lease's host with `defer`, which starts nothing.

**Options that lost.** To start the services at once would refuse a caller who then brings a renewed secret. To send them with the client's next command would miss a command from another program that has the lease's id.

**Test.** `test_a_mount_that_replaces_another_gives_its_services_the_same_secrets` in `scenarios/sessions/test_startup.py`.

**Cost.** One more call in such a `roll_back`. A trainer that has restarted must give the secrets again.
