# Set-id programs gain nothing under gVisor (a limit)

**Found by** the developers.

**Cause.** gVisor's own kernel runs `execve`, and the release of December 2022 acts as if `no_new_privs` were always set: its `prctl` says so in `pkg/sentry/syscalls/linux/sys_prctl.go`, and accepts no other value. No mount option or field of a bundle reaches that, so nothing that forklog gives this release can fix it.

**What is left.** Much later releases have a flag `--allow-suid`. Debian 12 has none of them, so it has not been tried.

**Why it is a limit.** With plain `runsc` of December 2022 on ext4, and no forklog, root's set-id copy of `id` printed 1000.

**Test.** `test_a_set_id_program_gains_what_the_runtime_gives` in `scenarios/commands/test_gvisor_gaps.py` makes that comparison.
