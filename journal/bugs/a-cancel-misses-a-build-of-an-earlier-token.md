# A cancel missed the build that an earlier token had begun

**Found by** an earlier review. It was among the known issues of 0.8.

**How it showed.** After the caller's token was renewed, a cancel left the running step alone for up to a minute.

**Cause.** A build's id covers its author, so the cancel started a second build and ended that.

**Fix.** A cancel ends every build of the namespace with the same request. They have one outcome in the ledger anyway.

**Test.** `test_a_cancel_reaches_a_build_that_began_with_an_earlier_token`.

**Cost.** A cancel looks through at most 512 builds.
