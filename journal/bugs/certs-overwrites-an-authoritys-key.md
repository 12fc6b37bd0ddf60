# `certs` overwrote the authority's key

**Found by** a tester of 0.8.

**How it showed.** `ca.pem` was moved out of the authority's directory. The next `certs` exited 0 with a new `ca.key`, and clients no longer trusted the node. While mending that we found its twin: sixteen runs of `certs` at once in a new directory, as a fleet's set-up makes them, gave nodes credentials of different authorities.

**Cause.** `Authority::open_or_create` looked only for `ca.pem`, and under no lock.

**Fix.** It locks the directory, and refuses a key that has no certificate. Signing the certificate again would work too, but somebody who removed it in order to get a new authority would silently keep the old key.

**Test.** Both tests of `scenarios/nodes/test_authority_keys.py` fail without it.

**Cost.** None.
