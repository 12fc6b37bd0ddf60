# A refused or failed delete left a sign of life in the store

**Found by** a review of the signs of life.

**How it showed.** A host lost the store just as the servers heard it again. One empty object of its stayed under `cluster/alive/`.

**Cause.** A host tries to delete a sign for 3 s, and a server deleted only those of a host that it had just found dead.

**Fix.** Each server lists the signs every ten minutes, and deletes those that its last listing had too. No key is used twice, and no sign stands for over 16 s, so this needs no verdict on the host and covers every writer.

**What was rejected.** A server could delete a sign at once when it has a newer heartbeat. But another server may not hear that host, and still need the sign.

**Test.** `a_sign_that_its_host_failed_to_delete_goes_in_the_end` in `crates/testbed/sim/tests/signs_of_life.rs`.

**Cost.** One listing for each server in ten minutes.
