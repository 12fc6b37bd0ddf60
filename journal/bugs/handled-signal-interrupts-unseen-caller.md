# A handled signal interrupted a call in an outage

**Found by** our own review of [hosts in containers](../flushes-that-miss-nothing.md#callers-that-the-host-cannot-see), which chose it.

**How it showed.** A program outside its host's PID namespace handled a signal while its `fsync` waited out an outage. The call failed with `EINTR` 30 s later.

**Cause.** The host could not tell that signal from a fatal one, and gave up the call so that a killed program could die.

**Fix.** A call is given up only if its caller is seen to be dying. A wrong answer can be scored, and a late death cannot.

**Cost.** Such a program that is killed now stays until the outage or the lease ends, where it died after 30 s. A host's own commands are always seen, and so is every program if its pod has `hostPID`.

**Why not both.** This is from `fs/fuse/dev.c` of Linux 6.12.

- `request_wait_answer` sends one `INTERRUPT`, for the first signal of any kind. It carries only the request's number, and a later `SIGKILL` sends nothing.
- A killed caller leaves by itself only while its request is unread. The queue is read in order, so leaving one unread stops the mount, and no request can be judged before it is read. `FUSE_NOTIFY_RESEND` makes requests unread again, but a caller that was killed before it is already in the last wait, which no signal ends.
- `fuse_dev_do_write` refuses errors from 512 up, so no answer can be `ERESTARTSYS`, which would restart a live caller and end a dead one.

**Test.** `test_a_handled_signal_interrupts_no_call` in `scenarios/mounts/test_unseen_programs.py`. `test_an_unseen_program_that_is_killed_dies_when_the_outage_ends` shows the cost, which is a limit. The unit test in `connection/waiting.rs` that demanded the `EINTR` now demands that there is none.
