# A command took its own score away with a file lease

**Found by** a review of outcomes.

**How it showed.** A process was left with `F_SETLEASE` on `/etc/group`, and the next `exec` was `unavailable`.

**Cause.** The shim reads that file for each command. The kernel gives a lease's holder 45 s, and a client gives up after 30. `get` and `put` open files in the same way.

**Fix.** A container's seccomp profile answers `F_SETLEASE` with `EAGAIN`, which a program also gets whenever another process has the file open.

A sandbox's filter does the same, since the host would break a lease there with `SIGIO` (`test_a_sandbox_grants_no_file_lease`).

**Options that lost.** Waiting for the lease to break would cost each command 45 s, and the holder can take another. Using the last table that was read would mend neither `get` nor `put`. Neither was built.

**What is left.** A program outside every sandbox and container, on the same mount, can still take a lease. `test_a_file_lease_from_outside_holds_up_no_command` in `scenarios/mounts/test_file_leases.py` is the expected failure.

**Why that stays.** A write lease lets its holder keep changes to itself until somebody opens the file. So a table from a cache, or from the host behind the mount, may lack a group that the holder has added, and only waiting gives the right one. A holder that ignores the kernel's notice looks just like one that is about to write, so no rule answers the first at once and the second rightly. `test_a_command_sees_what_a_leases_holder_had_kept_back` has the second. Plain `runc exec` of release 1.1.5 on ext4 waited 45.0 s for such a lease. Waiting in place of `unavailable` would gain nothing, since a caller with a longer `--timeout` repeats the call anyway.

**Tests.** `test_a_file_lease_holds_up_no_command` and `test_only_leases_are_kept_from_fcntl` in `scenarios/outcomes/test_own_doings.py`.

**Cost.** The kernel now runs the filter for each `fcntl`. That was not measured.
