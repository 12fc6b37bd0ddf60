# A failed `put` left part of a file in place of the old one

**Found by** the developers, and given a case by the independent test of commands.

**How it showed.** A `put` that met the quota had removed the old file.

**Cause.** It removed the name, and then wrote the pieces.

**Fix.** A file that replaces another, or takes several calls, is written beside its name and renamed when it is whole. A client ends a key with `+file-goes-on+` to say that the file goes on. Older nodes would have refused a new field.

**Test.** `test_a_failed_put_leaves_the_old_file` in `scenarios/commands/test_command_surroundings.py`.

**Cost.** Room for both files. A caller that dies half way leaves a `.forklog-put-` file. An older client's file still gets its name with its first piece.
