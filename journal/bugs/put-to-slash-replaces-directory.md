# `put` of a file to `/tmp/` turned `/tmp` into a file

**Found by** the review of the design.

**How it showed.** `put LEASE notes.txt /tmp/` exited 0, and the image's empty `/tmp` was then a regular file.

**Cause.** Resolving the path dropped the last slash, and a file replaces an empty directory, as in `tar`.

**Fix.** The shim refuses a file or a symlink whose path ends with `/`, `.` or `..`. That covers every client, and the call has no name that could be put inside.

**Test.** `a_file_is_not_put_in_the_place_of_a_path_that_names_a_directory` in `crates/cli/tests/remote/files.rs`.

**Cost.** None.
