# A killed front held a job up, and commands that waited for it were scored

**Found by** a tester of 0.8.

**How it showed.** A job whose output a front was streaming stood still for 30 s once that front was killed. Another command gave up waiting for it, and failed as if by its own fault.

**Cause.** A full output waits for its slowest reader until that has been silent for 30 s, and nothing counted the wait.

**Fix.** A front says that its readers `keeps_asking`, which they do every second while the SDK reads slowly. Once a full output has waited 2 s for nothing but silent readers, the host counts the whole wait as a stall of the lease. It leaves out what a program can bring about: an answer that the gate is holding, a full link and a busy host.

**On the way.** Dropping a silent reader sooner was given up on paper. The gate may hold a live reader's answer for 12 s, and its output would be lost. So the job still waits, and is no longer scored. The first version also voided a score after a plain `disconnect()`, which showed an older bug: a question that was still waiting brought back a reader that had left, and the job waited for it. A reader that has left now stays gone.

**Test.** `test_a_killed_front_holds_up_no_job_that_it_was_streaming`, and `test_a_caller_that_only_reads_late_stalls_nothing` for the other side.

**Cost.** A command that ends within the first 2 s of such a wait is still scored, as in any shorter stall.
