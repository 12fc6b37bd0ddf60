# A shim's successor started the services again

**Found by** the independent test of containers.

**How it showed.** They ran a second time, without the secret from `services --env`. In a new session their failure then refused every command.

**Cause.** Their start was known only to the shim.

**Fix.** It is a fact in the lease's record. A successor starts none, and answers `services` with `interrupted`.

**Test.** `test_a_successor_starts_no_service_again` in `scenarios/outcomes/test_replaced_shims.py`.

**Cost.** One write for each lease that has services.
