# After a restore, a family's token fitted another family

**Found by** a later independent test of operators' tools.

**How it showed.** A token was made for a family, and the bucket was then restored to an earlier backup. The next family, in another namespace, got the same id, and the token read its files.

**Cause.** A token named its family only by an id, and ids come from a counter in the bucket.

**Fix.** A family's token records when it was signed. A family records when the server that made it had started, and refuses an older token. A restore restarts the servers, so every token for a family that was given up is older than that. A server asks the leader once for each family. A family that has not been made yet is `not_found` at that step, so that no call slips in just as it is made.

**What was rejected.** Comparing with the time of the `create` refuses tokens from a machine whose clock is a few milliseconds behind, and any allowance for that admits a quick restore. Asking the cluster while signing would end the use of an authority that is kept offline. Skipping ids after a restore needs a way to tell a restore from a restart, and there is none.

**Test.** `test_a_restore_gives_a_family_token_no_other_family` in `scenarios/nodes/test_mistaken_identities.py`.

**Cost.** Six bytes in a family's row, which older servers pass over, and one round trip to the store at the first use of a family's token on each server. A token is wrongly `denied` if its signer's clock is behind by more than the server had been running when it was signed. A token of an earlier release has no such time. At first it was let through, and so could still reach another family. It is now refused by every family that has an era, which `a_token_without_a_time_fits_no_family_that_has_one` in `crates/control/server/tests/sessions/versions.rs` shows. So whatever signs family tokens must be upgraded before the servers.
