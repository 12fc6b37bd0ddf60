# A step kept the work of its background job

**Found by** the independent test of outside reports.

**How it showed.** A worker that a `RUN` left in the background took a seeded job from its spool, and the image lacked that job. Under BuildKit it dies with the step's shell.

**Cause.** An ordinary command's outcome waits 2 s for processes that still have its output.

**Fix.** A step's `exec` says `kills_daemons`. The shim then kills the command's cgroup when its first process exits, and waits for no more output. With no cgroup, the pause that follows ends them.

**What is left.** The kill follows the supervisor's report, where the kernel's would come with the exit itself. A PID namespace for the step would close that gap, and was not tried.

**Test.** `test_a_form_gives_buildkits_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
