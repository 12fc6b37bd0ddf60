# A sleeping or stopped thread passed for one in `sync`, and stopped every clock of its container

**Found by** an independent test of [the price of waiting](../price-of-waiting.md). No release had it.

**How it showed.** On a healthy cluster, `sleep 60` with a limit of 4 s exited 0, with 59.7 s excused. With a `--timeout` of 10 s, a like command was `interrupted` and so had no score. Any of these did it, the first two also from an earlier command:

- A program slept in the 32-bit `nanosleep`.
- Under gVisor, a loop of `sync` was stopped, or was merely killed at its time limit.
- Under runc, a `sync` was sent SIGSTOP.

**Cause.** [The clock took a thread to wait in `sync`](sync-waits-for-other-host-and-times-out.md) if `/proc/TID/syscall` began with 162 and the thread had not woken between two looks. But 162 is `nanosleep` in the 32-bit table, and a stopped thread still shows the call from which it was returning. gVisor keeps a command's idle threads stopped under `ptrace`, so they do show their calls, which we had guessed that they would not.

**Fix.** A stopped thread never counts, nor does one whose stack is in the lowest 4 GiB. Where the kernel's stack can be read, as by a container's shim, that must name `sync` too.

That left an `enter` that cannot read the kernel's stack, as an ordinary user's cannot. A 64-bit program that made the 32-bit call on purpose ran for 60 s under a limit of 4, and was then `interrupted`. `wchan` needs no root. It cannot confirm `sync`, which sleeps in many functions, but it rules out `nanosleep`, which is the only other call with that number. A kernel that is built without symbols has neither file.

**Tests.** `test_a_sleeper_stops_no_clock_that_cannot_read_the_kernels_stack` and `test_a_daemon_does_not_pass_for_one_that_waits_in_sync` in `scenarios/outcomes/test_own_doings.py`, and `the_number_of_sync_is_not_enough` in `crates/hosting/exec/src/threads.rs`.
