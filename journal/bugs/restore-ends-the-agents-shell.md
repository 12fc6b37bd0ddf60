# A `restore` silently ended the agent's shell

**Found by** running Terminus-2 with a `restore` of the checkpoint that it had just taken.

**How it showed.** No file changed, and the trial got 0 with no exception, in 2 of 2. The agent's tmux was gone.

**Cause.** No process is saved. A checkpoint counted them, and nothing made a caller look at the count.

**Fix.** `fork` and `restore` raise `Invalid`, with the names of the processes that commands have left, unless given `drop_processes=True`. A `restore` looks both at what is running and at what was when the checkpoint was taken. The entrypoint's processes do not count, since the caller already has to decide about those.

The host lists the processes, with the new call `processes`. The adapters' own list had come from the agent's shell, and could not tell whose a daemon was. A command's cgroup can, and under gVisor its mark.

**Test.** `test_the_agents_processes_are_dropped_only_if_it_says_so` in `scenarios/adapters/test_search_in_trials.py`.

**Cost.** A search beside a live shell needs one more argument. A checkpoint runs one command less.
