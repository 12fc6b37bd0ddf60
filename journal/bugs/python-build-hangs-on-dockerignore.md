# A pattern with many stars hung Python's `build`

**Found by** the independent test of stress and bad input.

**How it showed.** `*-*-*-*-*-*-*-*-*-*.log` met a name with 60 dashes. The build did not end, and the client's other lease expired.

**Cause.** `re` backtracks, and holds the interpreter's lock meanwhile.

**Fix.** Both clients keep one bit for each part of each pattern, and move them all at once for each character.

**What was rejected.** Matching each name with a pattern of its own. A `**` within a name spans directories, so each would double the alternatives.

**Test.** `test_an_ignore_file_means_what_it_does_to_buildkit` in `scenarios/builds/test_contexts.py`. It runs one table through both clients and the server.

**Cost.** None.
