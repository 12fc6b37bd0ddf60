# A template's variables lacked HOME

**Found by** a tester of 0.8.

**How it showed.** `PATH=$HOME/.cargo/bin:$PATH` became `/.cargo/bin`. Steps had no `USER`, and commands no `E2B_SANDBOX`.

**Cause.** E2B has root's shell fill a value in, and its daemon adds variables to each process. The front wrote a plain `ENV` and `RUN`.

**Fix.** `HOME`, `USER` and `LOGNAME` in a value default to root's. Steps and commands get the daemon's variables.

**Test.** `test_steps_and_commands_have_the_variables_that_e2b_gives`.

**Cost.** Templates' steps miss the cache once.
