# Commands for a copy of a cluster reached the original

**Found by** a tester of 0.9.

**How it showed.** After `cp -a live backup`, `--cluster backup delete S` deleted the original's session.

**Cause.** The copy has the original's URL and token until it is brought up. Only the `cluster` verbs compared the directory with the home in its layout.

**Fix.** Both clients compare them too, and say that the copy is not running.

**Test.** `test_a_command_for_a_copy_leaves_the_original_alone`.

**Cost.** One small file is read for each local client. A directory that was renamed while it was down still has its old address.
