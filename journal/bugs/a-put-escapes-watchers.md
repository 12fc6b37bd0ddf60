# A watcher of finished files never hears of a new file from `put`

**Found by** the tester of [the fix that brought it](a-cut-put-leaves-half-a-file.md).

**How it showed.** A program that waited for `close_write` or `moved_to` heard only `create` under the file's name, and a close under a name such as `/`.

**Cause,** by reading. `Draft::finish` links a nameless file straight to a free name.

**Open.** No fix has been tried. It could always link to a draft's name and rename that.

**Test.** None yet.
