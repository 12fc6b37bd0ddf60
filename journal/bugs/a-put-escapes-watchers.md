# A watcher of finished files never hears of a new file from `put`

**Found by** the tester of [the fix that brought it](a-cut-put-leaves-half-a-file.md).

**How it showed.** A program that waited for `close_write` or `moved_to` heard only `create` under the file's name, and a close under a name such as `/`.

**Cause,** by reading. `Draft::finish` links a nameless file straight to a free name.

**Fix.** A whole file is always linked to a draft's name and renamed, which gives `moved_to`.

**Not mended.** The close under a wrong name comes with any `O_TMPFILE`.

**Test.** `test_each_name_changes_in_one_step` asks for `IN_MOVED_TO` again.

**Cost.** One rename and one `stat` for each new file, and a save between the two calls holds the whole file under a draft's name.
