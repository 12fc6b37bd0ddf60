# `certs` overwrites the authority's key

**Found by** a tester of 0.8.

**How it showed.** `ca.pem` was moved out of the authority's directory. The next `certs` exited 0 with a new `ca.key`, and clients no longer trusted the node.

**Cause,** by reading. `Authority::open_or_create` looks only for `ca.pem`.

**Open.** No fix has been tried. It could refuse when there is a key, or sign `ca.pem` again with that.

**Test.** `test_certs_never_replaces_an_authoritys_key` is an expected failure.
