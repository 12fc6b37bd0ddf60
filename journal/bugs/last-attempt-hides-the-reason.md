# A call's last attempt hid why it kept failing

**Found by** `test_tls_trusts_only_the_given_authority`, which failed once in five runs on a busy machine.

**How it showed.** Python with the wrong authority raised "no answer from" the server, and did not mention the certificate.

**Cause.** The client raises its last attempt's error, and an attempt that begins just before the timeout is cut short before it meets the fault.

**Fix.** That error now also quotes the call's first failure. Raising the earlier error itself was rejected, since a refusal would suggest that the last attempt cannot have applied.

**Test.** `python/tests/test_last_attempts.py`.
