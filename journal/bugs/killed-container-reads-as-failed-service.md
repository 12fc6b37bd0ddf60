# A killed container read as a failed service

**Found by** the independent test of containers.

**How it showed.** After a kill between `services` and a new session's first command, every command was `invalid`: the service had "exited with 137".

**Cause.** `Services::prepare` refused before anything asked whose doing the death was.

**Fix.** A failure refuses commands only if the machine has never failed the lease's processes. The listing of `services` still shows 137.

**Test.** `test_a_killed_container_is_no_failed_service` in `scenarios/outcomes/test_replaced_shims.py`.

**Cost.** None.
