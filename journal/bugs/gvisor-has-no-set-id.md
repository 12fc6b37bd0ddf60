# Set-id programs gain nothing under gVisor (open)

**Found by** the developers.

**Cause.** gVisor's own kernel runs `execve`, and the release of December 2022 acts as if `no_new_privs` were always set: its `prctl` says so in `pkg/sentry/syscalls/linux/sys_prctl.go`, and accepts no other value. No mount option or field of a bundle reaches that, so nothing that forklog gives this release can fix it.

**What is left.** Much later releases have a flag `--allow-suid`. Debian 12 has none of them, so it has not been tried.

**Test.** `test_a_set_id_program_gains_its_owner` in `scenarios/test_gvisor_gaps.py`, an expected failure.
