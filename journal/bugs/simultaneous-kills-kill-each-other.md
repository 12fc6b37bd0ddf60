# Simultaneous kills of an exited command were `unavailable`

**Found by** the independent test of commands, under gVisor: 22 of 32 calls failed, although the daemon died.

**Cause.** Such a kill starts a supervisor that runs nothing, and kills whatever has the command's mark. Like every supervisor it took that mark itself, so two of them killed each other before they could report. Under runc the command's cgroup confirms the kill too, which hid it.

**Fix.** A supervisor that runs nothing takes no mark.

**Test.** `test_simultaneous_late_kills_are_all_confirmed_under_gvisor` in `scenarios/commands/test_second_tries.py`.

**Cost.** None is known.
