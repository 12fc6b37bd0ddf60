# A failure after an answer's head passed for a crashed service

**Found by** a tester of 0.8.

**Cause.** Once a port's answer has begun, or a WebSocket is open, HTTP can only break the connection.

**Fix.** The front then marks the sandbox, before it breaks the connection, so that its next command, call on files, fork or snapshot says "Do not score it".

**What cannot be fixed.** The broken call itself cannot say more: its status has been sent, and no client shows why a body ended. Holding a head back until its body is whole would break streamed answers. A trial that makes no further call is in the same place as one whose SDK's timer has run out before the front could speak: the front has no way to call an SDK.

**Test.** `test_the_next_call_says_if_forklog_has_broken_an_answer_off`.

**Cost.** One commit for each such failure.
