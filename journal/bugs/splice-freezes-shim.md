# A command that spliced to its output outlived its time limit

**Found by** a review of outcomes.

**How it showed.** BusyBox's `cat` copied a quiet socket to its output. In 17 runs of 24, a limit of 3 s ended after about 16 s, and the longest had exit 0 with `waited_seconds` of 15. Under `run`, the same command froze Python's event loop, and so the renewals of every lease.

**Cause.** A process that waits in `splice` or `sendfile` holds its pipe's mutex. Every call on that pipe but `poll` then sleeps, even `close` and a read that is not to block. The shim read on its only thread, and its clock took the lateness for a frozen machine.

**Fix.** The shim polls on its main thread, and reads, writes, measures and closes on others (`shim/pipes.rs`). Python gives a pipe a thread once it has output. If a daemon keeps a pipe locked after its command's end, the outcome comes 2 s later with `output_open`, and without what the pipe held.

**Options that lost.** A socket has no such lock, but cannot be opened as `/dev/stdout`. Refusing `splice` by seccomp would break programs that work under Docker. Neither was built.

**A killed shim.** A thread that waits for the mutex cannot be killed, so a shim that was sent SIGKILL finished dying only when the splice returned. Its container ran on meanwhile, since a PID namespace ends only with its first process's last thread. The container's init now asks for SIGKILL at the death of its parent, which is the shim's main thread alone. That ends the splice.

**Tests.** `scenarios/outcomes/test_locked_pipes.py`.

**Cost.** Each piece of input or output passes to another thread and back. That was not measured.
