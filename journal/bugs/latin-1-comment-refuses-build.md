# A comment in another encoding refused a build

**Found by** the independent test of builds against Docker.

**How it showed.** One Windows-1252 letter in a comment failed both clients, with no line.

**Cause.** They read the whole file as UTF-8.

**Fix.** They send a zero byte for what is not UTF-8. The server lets that pass in a comment, and refuses any other with its line.

**What was rejected.** Letting the clients pass lines that start with `#`. In a here-document those are data, and would change silently.

**Test.** `test_only_a_comment_may_have_another_encoding` in `scenarios/builds/test_contexts.py`.

**Cost.** None.
