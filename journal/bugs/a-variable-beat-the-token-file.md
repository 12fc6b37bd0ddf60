# `FORKLOG_TOKEN` beat `--token-file`

**Found by** a tester of 0.9.

**How it showed.** With an operator's token exported, `--token-file red.token delete --label` deleted another team's sessions too.

**Cause.** The variable came first, wherever the file had been named.

**Fix.** A file that is named on the command line comes first.

**Test.** `test_a_token_file_that_is_typed_beats_the_variable`.

**Cost.** None.
