# An entrypoint was not process 1

**Found by** the independent tests of clients, in four forms: [1](killed-idle-command-voids-score.md), [2](killed-first-service-scores-zero.md), [3](late-idle-command-voids-score.md) and [4](idle-command-differs-from-dockers.md).

**How it showed.** An agent's `kill -9` ended its task's entrypoint, which Docker would have spared. The agent had no score in place of its 0, or a right solution lost its services.

**Cause.** Process 1 was forklog's init. Each earlier fix guessed, from the name of the dead process, whether it would be missed.

**Fix.** The call `services` can name one service as `first`. Its supervisor makes a PID namespace, and the service mounts a `/proc` for it, with the old one's masks, in a mount namespace of its own. Later supervisors find it in the page that they share, and start their commands there. The init and the supervisors stay outside, where no such command can name them.

The init needs `CAP_SYS_ADMIN` for this, and `CAP_SYS_PTRACE` to join a process of another user. Each command drops both before it does anything that its request says. The seccomp profile allows `unshare`, `setns` and `mount` only with the init's exact flags, which the kernel refuses without the capability. So no command can make a user namespace, and no second filter is needed.

A Compose file's `init: true` had been ignored, and now decides who is process 1.

**What the first version broke.** The independent test of the fix found four new wrong answers.

| what happened | why | now |
|---|---|---|
| An entrypoint exited under the scorer, which got 137 and gave a valid 0 | The kernel reports the end of process 1 only after those that it kills | After a 137 or 126 the adapter asks a new command for its parent. That is 0 only inside the namespace, so any other answer means that the entrypoint is ending |
| In a fork, where an entrypoint may fail, its end killed the scorer | It took its namespace with it | A fork's entrypoint is not process 1. So a stray signal still reaches it there, which is open |
| 4,200 orphans left no process to fork with | `tail` reaps none, and Docker has no limit on processes | The adapters' idle script keeps its shell as process 1. Under an image's own, [the limit is raised](dead-orphans-use-up-the-processes.md) |
| Under gVisor `killall sleep` voided the score again | The adapters' guesses had been deleted for every runtime | They are back, for an entrypoint that is not process 1 |

`scenarios/adapters/test_entrypoint_endings.py` has all four, and the expected failures for forks.

**Forks** were tried again, after an entrypoint that checks `$$` had silently exited in one. As process 1 it passed both expected failures, and failed the case "it ends" of `test_a_command_succeeds_beside_a_forks_entrypoint`. No choice passes all three: the kernel spares only process 1 a SIGKILL, and kills its namespace when it exits. It was left, since a second start that fails of the first one's files is the likelier case. A namespace that commands do not join would make every file of process ids wrong for them.

**gVisor** is left as it was. With plain `runsc` of December 2022, a first process that sent itself SIGTERM died, and under plain runc it lived. So there is nothing to match. `test_gvisor_spares_its_first_process_no_signal` shows that.

**Tests.** `scenarios/commands/test_first_process.py`, which also compares a command's capabilities and masks before, during and after, and `test_a_signal_to_the_idle_command_hangs_up_no_service`.

**Cost.** Under an entrypoint, `cpu_seconds` leaves out orphans, and those that it never reaps count towards the limit on processes. The adapters run one more command at a start, and after each 137 or 126.

**Later** it [became process 1 in forks and under gVisor too](../whose-doing-an-end-was.md), and the adapters' guesses were deleted.
