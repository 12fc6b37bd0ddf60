# Under gVisor, a FIFO is in no save (a limit)

**Found by** the developers.

**How it showed.** `mkfifo` succeeds, and no save or fork has the name.

**Cause.** gVisor's file server makes only regular files, and its kernel then keeps the FIFO in its own memory. The mount hears of nothing.

**Options that lost, and what is left.** These were tried with the release of December 2022. With each of `--host-fifo=open`, `--host-uds=all`, `--lisafs=false` and `--file-access-mounts=exclusive`, `mkfifo` still succeeded and nothing reached the directory. Making the FIFO from outside as well broke the running one: the next open failed with `EPERM`, and its reader got nothing. A seccomp rule could refuse `mkfifo`, but only for every path, `/dev/shm` included, which would fail programs that work today. That was not tried.

**Why it is a limit.** With plain `runsc` of December 2022 on ext4, and no forklog, `touch file; mkfifo pipe` exited 0, and the directory had only `file`.

**Test.** `test_a_fifo_is_saved_if_the_runtime_puts_it_on_a_disk` in `scenarios/commands/test_gvisor_gaps.py` makes that comparison.

**A hard link to such a FIFO** gives `EBADF`, with plain `runsc` on ext4 too. It works only in a `/tmp` that gVisor has covered with its own memory, which forklog [prevents](gvisor-tmp-is-another-file-system.md). `test_a_fifo_takes_a_hard_link_if_it_does_under_the_runtime` makes that comparison.
