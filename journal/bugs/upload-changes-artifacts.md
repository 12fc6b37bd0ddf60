# An upload splits hard links and refuses /etc/hosts

**Found by** the independent test of the clients.

**How it showed.** A right solution got 0 from a separate verifier, if its artifact had two names of one file, or was `/etc/hosts`.

**Cause.** `put` sends each name as a file, and refuses the paths that are the container's own.

**Fix.** The adapter joins the names with `ln`, and writes those three files with `cat`.

**Test.** `test_artifacts_reach_a_separate_verifier_as_they_were`.
