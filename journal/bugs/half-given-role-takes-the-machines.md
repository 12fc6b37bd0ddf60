# A node with half of a role's variables took the machine's role

**Found by** reading the S3 library beside AWS's own tools, and shown with mocks on loopback.

**How it showed.** Given `AWS_CONTAINER_CREDENTIALS_FULL_URI` with a token in `AWS_CONTAINER_AUTHORIZATION_TOKEN`, or with none,
a node never asked the container's agent. It silently used the machine's role, which may have far more rights.

**Cause.** The library takes a role only if it has both of its variables, and otherwise goes on to the next kind. The same held for
`AWS_ROLE_ARN` without its token's file, and for an access key without its secret.

**Fix.** A node refuses to start if one variable of any pair is set without the other. An empty variable counts as unset.

**What was rejected.** Writing the token to a file for the library would put a secret on the disk unasked. A client of our own
for that one service would add code that cannot be tested against the real one here. The refusal says what to set.

**Tests.** `half_of_an_identity_is_refused` in `crates/common/store/src/identity/tests.rs`.
