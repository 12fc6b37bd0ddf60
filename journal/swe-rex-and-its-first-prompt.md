# SWE-ReX's `NoExitCodeError` is its own

A tester of 0.8 met this error in 5 of 17 runs with no fault.

SWE-ReX starts `bash` with its own `PS1` in the environment, sends a line, and waits for one prompt. If no start-up file replaces `PS1`, the shell prints two. Each later command then seems to end at once, and SWE-ReX gives its exit code only 1 s to come.

This is its `LocalRuntime` on a plain machine, with no forklog, and the first command `sleep 1.3; echo hi`:

| `~/.bashrc` | `NoExitCodeError` |
|---|---|
| leaves SWE-ReX's `PS1` in force | 10 of 10 |
| sets another, as Debian's does | 0 of 10 |

The tester's own runs were not repeated, so that this was their cause is inferred. The adapter is unchanged.
