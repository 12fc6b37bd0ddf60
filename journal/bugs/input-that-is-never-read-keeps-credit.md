# Input that a command never read extended its time limit

**Found by** the developers, as what [the fix for an open input](unread-input-extends-time-limit.md) had left.

**How it showed.** `sleep 16` with a limit of 8 s exited 0, if its caller sent some input after an outage of 11 s. With none it was `timed_out`, but under gVisor its daemon lived on.

**Cause.** The time on credit was kept once input had reached the shim. And a command that is found past its limit as it ends has no supervisor any more, so it was killed from outside, where gVisor's processes do not show.

**Fix.** The shim asks the pipe how much is unread, and the credit is kept only if the command has read. An input with unread bytes excuses nothing. If no process shows from outside, the init starts a second supervisor with no command, which kills by the first one's mark. If that does not confirm the kill, the container is killed.

**What is left.** A pipe does not show whether its end was read, and `cat` may be waiting for just that. That [has a file of its own](input-that-ends-keeps-credit.md). A terminal's relay reads whatever arrives.

**Tests.** `test_input_that_is_never_read_extends_no_time_limit` and `test_a_command_that_ends_past_its_limit_leaves_no_daemon_under_gvisor`, in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** One more descriptor for each running command.
