# A token that is renewed during a build starts a second one (open)

**Found by** the independent test of operators' tools.

**How it shows.** The caller's token file is replaced during a `RUN`, and the build is then cancelled. That `RUN` goes on. It moved no name, and by reading it ends as deserted after a minute.

**Cause.** A build is known by its request and its token, and nothing links a token to the one that it replaces.

**Why there is no fix.** The server sees the same two calls as when another token has guessed the key and sent the request first. If those were one build, the guesser would choose when each name is read, and so the files that the other is given. A client that kept its first token would be refused when that expires, which is what renewing is for.

**Test.** `test_a_cancel_reaches_a_build_that_began_with_an_earlier_token` in `scenarios/builds/test_open_bugs.py` is an expected failure.
