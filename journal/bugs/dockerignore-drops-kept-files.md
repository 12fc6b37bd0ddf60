# `.dockerignore` dropped files that Docker keeps

**Found by** the independent test of builds against Docker.

**How it showed.** `../data` dropped `data`, and `**test*` dropped `src/latest.py`.

**Cause.** A leading `..` was thrown away, and a `**` with no slash after it matched any text.

**Fix.** As in `moby/patternmatcher`, such a pattern matches nothing, and a `**` is whole directories unless it ends the pattern or comes before a plain ending.

**Test.** `test_an_ignore_file_means_what_it_does_to_buildkit` in `scenarios/builds/test_contexts.py`. It runs one table through both clients and the server.

**Cost.** None.
