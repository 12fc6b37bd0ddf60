# An idle workspace missed the loss or the drain of its host

**Found by** a reading of the journal.

**How it showed.** After a host's quick restart, the next command was `Fenced` although all was in a checkpoint. With a family's token, a workspace heard of no drain until its next command.

**Cause.** A host that is back within seconds is never unheard. And `notices` names no family, so such a token was refused.

**Fix.** The answer has each host's run, and a workspace asks about its lease when that changes. A client with a family's token asks `show-lease` about one lease of each host instead.

**On the way.** To let such a token call `notices` was one line, but the test that it reaches nothing outside its family rightly failed.

**Test.** `test_an_idle_workspace_hears_of_a_quick_restart`, `test_an_idle_workspace_with_a_familys_token_hears_of_a_drain`.

**Cost.** About 30 bytes for each host in each answer. With a family's token, one call a second for each host. A command that comes within a second of the restart still needs `carry_on`.
