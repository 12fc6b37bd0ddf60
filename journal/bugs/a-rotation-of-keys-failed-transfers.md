# A rotation of keys failed each large transfer

**Found by** a tester of 0.8.

**How it showed.** `put` and `get` were `denied`, although the token's file had had a good one for seconds.

**Cause.** A server ends a stream with the token that opened it, and both clients took that for final.

**Fix.** Only a denial at a stream's opening is final. After any other the client opens a new stream, which shows the newest token, and goes on from its offset.

**On the way.** To compare the two tokens would need a way into the transport, and tells no more than the server's next answer.

**Test.** `test_a_transfer_outlasts_its_token` for Python, and `test_a_put_outlasts_a_rotation_of_the_key` for Rust.

**Cost.** A forwarded connection has no offsets, and still ends with its token.
