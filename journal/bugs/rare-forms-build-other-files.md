# Five rare forms gave other files than BuildKit

**Found by** the independent test of builds against Docker.

**How it showed.** `${V#*\*}` took the escaped star for a wildcard. `ENV A=<< B=2` set one variable. Under ``escape=` `` a here-document lost its backticks. `--chown=daemon:` gave the user's group in place of 0. A v7 tar was copied and not unpacked.

**Cause.** Escapes were removed before the pattern was read. Every instruction looked for here-documents. Those used the file's escape. An empty group counted as none. Only the mark `ustar` made an archive.

**Fix.** A pattern keeps its escapes, only `RUN`, `COPY` and `ADD` have here-documents, and those escape with a backslash. An empty group is 0, and a header's sum makes an archive. One that the image's tar cannot read is refused, unless it is compressed.

**Test.** `test_a_here_document_is_escaped_by_backslashes` and `test_a_form_gives_buildkits_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
