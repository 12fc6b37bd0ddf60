# `link` gave `ENOENT` for a file that never lost its name

**Found by** the independent test of mounts.

**How it showed.** Two programs made and removed links of their own to one file, while two others called `stat` on it. 34 to 64 of about 25,000 `link` calls failed.

**Cause.** The kernel lowers its own count of links when the removing thread runs again after our answer. Another thread's `stat` could bring it the lowered count before that. It then reached zero, and Linux links no such file.

**Fix.** From the removal of one of several names, each answer with that file's attributes follows a notice, by which the kernel keeps the answer out of its cache. That lasts until the removing thread asks something else or ends, or a request arrives that holds the file's lock.

**What was rejected.** Holding the answer back until the kernel shows the lowered count, as is done for sizes, takes a call into the mount for each answer, and a wait that has no sure end.

**Test.** `test_a_file_that_keeps_its_name_can_always_be_linked` in `scenarios/mounts/test_shared_files.py`. The race lies inside the kernel, so the test runs it 12,000 times.

**Cost.** One more lookup for each removal and rename. If such a removal is the last request of a thread that lives on, the file's attributes stay uncached. So do those of every such file if the host cannot see the thread.
