# A server that had stalled deleted a live build's context

**Found by** the independent test of builds.

**How it showed.** The leader was frozen for 65 s, and its caller went on with the next. It woke and deleted the context, and after a collection the live build failed as `corrupt`.

**Cause.** One timer of a minute counted the server's own stall as the caller's silence. The delete went to whichever server led, and nothing held the context's files.

**Fix.** Silence is now six periods of 10 s in a row, each followed by a confirmation that the server leads, so a stall or an outage counts for one at the most. The context is deleted only after a commit has ended the build, which a deposed server cannot make. A running build also pins its context.

**What is left.** A caller that is itself stopped or cut off for a minute loses its temporary context, and hears `interrupted`.

**Test.** `test_a_stalled_server_does_not_take_its_caller_for_gone` and `test_a_build_keeps_the_files_of_a_deleted_context` in `scenarios/builds/test_clean_up.py`.

**Cost.** One more commit for a build that reads a context.
