# A build that lost its server and its caller left a session and its context

**Found by** the developers, who admitted it in the manual.

**How it showed.** The server was killed during a `RUN`, and nobody asked about the build again. Its session and the base of its context stayed for good.

**Cause.** Only a caller's next call told the new leader that there had been a build.

**Fix.** A build's first commit puts it on a list, and its clean-up takes it off. Each minute a leader ends those on the list that it does not know, as it ends a deserted one. The context goes only if that very commit gives the build its outcome, since a caller that has heard one owns its context. The rows lie among the stored answers, so the format is as it was.

**What is left.** The context stays if its caller dies before the first call of `build`, or if both are lost between the outcome and its deletion. Nothing stored tells those from a context that its caller means to use again.

**Test.** `test_a_build_that_nobody_knows_of_leaves_nothing` in `scenarios/builds/test_freed_space.py`.

**Cost.** One more row for each build under way. Its removal waits for no commit.
