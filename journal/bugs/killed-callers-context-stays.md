# A killed caller's context stayed for good

**Found by** the independent test of builds.

**How it showed.** The caller was killed, the build ended within the minute, and its context stayed as an unnamed base.

**Cause.** Only a build that was still running when its minute ended deleted the context.

**Fix.** A finished build does too, if no call has been given its outcome. A caller that has heard it may want the context again, and deletes it itself.

**Test.** `test_a_deserted_build_deletes_its_own_context_and_no_other` in `scenarios/builds/test_clean_up.py`.

**Cost.** Such a build keeps its place among the 512 for that minute.
