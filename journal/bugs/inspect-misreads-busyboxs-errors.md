# Inspect's `read_file` misreads the errors of busybox

**Found by** the second independent test of the clients.

**How it showed.** A missing file raised a plain `OSError`, so a wrong sample had an error in place of 0.

**Cause.** The adapter knew the words of dash, bash and GNU `head`. Those of ash have no capitals, and its `head` does not name a directory.

**Fix.** The words are compared without case, and the script tests for a directory itself.

**Test.** `test_the_errors_of_files_need_no_gnu_tools` in `scenarios/adapters/test_inspect_as_under_docker.py`.
