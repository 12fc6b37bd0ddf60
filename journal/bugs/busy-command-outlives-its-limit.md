# A busy command ran on after `timed_out`

**Found by** the independent test of commands.

**How it showed.** With a thousand busy processes for each core of its quota, a command went on writing for 40 s after its outcome.

**Cause.** Its supervisor searched for the processes within the same quota, and the shim reported the kill after 2 s whether or not it had happened.

**Fix.** A command's processes carry a mark. If the supervisor has not confirmed the kill after 1 s, the shim kills by that mark from outside the quota, until a search finds no process that it had not killed already. If nothing confirms the kill within 15 s, the shim kills the container, and `enter` says `unavailable`.

**Test.** `test_a_busy_command_is_dead_when_it_has_timed_out` in `scenarios/commands/test_command_kills.py`. It used to give the processes 5 s to vanish, but a killed process needs some of its quota to exit. It now demands that each has SIGKILL pending as soon as the outcome is in.

**Cost.** The mark is the soft limit on resident memory, which no kernel enforces, so `ulimit -m` prints a huge number in place of `unlimited`.

**Options that lost, and what is left.** A cgroup for each command was not built. gVisor has none, and with version 2 programs would look for their memory limit in the new cgroup and not find it. A process that resets the limit is still found through its parents or its session, unless its supervisor was killed too.
