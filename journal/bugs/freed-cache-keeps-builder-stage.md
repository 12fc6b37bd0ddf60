# A builder stage's space never came back

**Found by** the independent test of builds.

**How it showed.** Three bases that each copied 6 bytes from a stage of 40 MB kept 122 MB after the cache was freed.

**Cause.** `COPY --from` pointed at its source's data and pinned that base, and the collector does not narrow a pin across shards.

**Fix.** The copied bytes are stored again, as the context's are, and nothing is pinned.

**What was rejected.** Narrowing across shards, which would risk data to save space.

**Test.** `test_a_stage_that_was_copied_from_can_be_freed` in `scenarios/builds/test_bounds.py`.

**Cost.** A server reads and writes all that a `COPY --from` or an `ADD` copies, and it is stored twice while the source is.
