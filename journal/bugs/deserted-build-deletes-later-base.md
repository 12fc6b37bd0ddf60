# A deserted build deleted a later base

**Found by** the independent test of builds.

**How it showed.** A caller gave its temporary context by name, and died. Another job imported under that name, and a minute later the server deleted that base.

**Cause.** The server passed the text of `context` to `delete-base`.

**Fix.** A build's first commit records the id that the name has, and only that id is ever read or deleted.

**What was rejected.** Taking only an id, since the manual allows a name.

**Test.** `test_a_deserted_build_deletes_its_own_context_and_no_other` in `scenarios/builds/test_clean_up.py`.

**Cost.** One more commit for each build, and a row that lasts a week.
