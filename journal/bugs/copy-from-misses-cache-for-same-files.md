# `COPY --from` missed the cache for the same files

**Found by** the independent test of outside reports.

**How it showed.** Any change to the source stage took the copy again, and all that follows it.

**Cause.** The key had the source's id.

**Fix.** It has a digest of the copied files and their owners, as for the context.

**What is left.** The digest goes by chunks, so the same bytes in other chunks still miss.

**Test.** `test_a_copy_from_a_stage_is_cached_by_its_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** A cached copy walks its sources' metadata.
