# A fork once lacked a finished write

**Found by** one overloaded run of `bench scale`, which kept no logs. So its cause can never be confirmed.

**What has been fixed since.** [Three ways](../late-review.md#a-fork-that-lacks-a-finished-write) to that result, and then [a fourth](fork-during-failing-resume.md). The first three need only overload. Two of them move a mount whose path has been given out, and another overloaded run showed exactly such fenced children.

**What the code now excludes.** This is from reading every return on the path, for a write that returned before the fork was called.

| a fork goes on because | why it has the write |
|---|---|
| the holder answered its flush | The waiter is taken before the cut, the cut takes the lock under which changes are applied, and the answer follows the append. A write is answered only after it is applied. |
| a record came with its ticket | The ticket is random, belongs to one lease and one term, and reaches an append only through such a waiter. The fork's transaction sees all that is staged. |
| the host says that the lease was paused | Every change is in the last save or was refused. |
| its key is used | The transaction then gives the stored outcome, and forks nothing. Refusals lie in other rows. |
| the lease is still being mounted | Only a grant sets that mark, under the session's lock and for a new epoch. It is cleared before any path is given out. |
| there is no holder, or another | The lease was released after its last save. Otherwise it is recorded as lost, and the fork is `held` until somebody's resume has its mount. |
| its leader was deposed, and read an old holder | Its commit fails. |

A mount is moved only by a copy of a call that shows that no copy which may have been answered is still awaited. So no caller writes into a mount that the cluster has moved by itself.

We looked hardest at a grant whose transaction is then dropped, since it marks a lease in memory before any commit. It would do harm if it could mark a lease that is already mounted. It cannot: a transaction reads current values, and reads the epoch under the lock.

**What is not excluded.** A `--takeover` drops the old holder's unsaved writes, by design, and so does a resume after a lapse. A fork of the bare session after that lacks them, as the session does. So a fork can now [name the lease](../forks-of-a-lease.md) whose writes it needs, and is `fenced` in that case. The benchmark does so, which tells the two causes apart. The kernel's write-back of mapped pages was not read again. [32,306 forks under faults](../limits-of-leases.md#seen-once-and-never-explained) did not repeat the loss.

**In its own setting.** `bench scale` ran six times with a debug build, tied to 8 cores of a machine whose load was 170 to 230 on 32. Four runs reached their check, and all their 44,000 children had the write: three with 300 hosts, and one with 750. Two more with 750 hosts ended before it.

- One said "no such command". The benchmark's stand-in for a shim forgot a command 5 s after its end, and now keeps it for a minute.
- One timed out, while a second benchmark shared its cores. Its logs show 321 failed calls to mount, over 1,200 ended leases of children, and 38 parents whose starved hosts were taken for lost. So such an overload does move mounts and end leases, which the first three ways needed.

**What the next one will leave.** A benchmark that fails keeps its store and its nodes' logs, with the simulated hosts' warnings. A wrong fork's message has the spawn's answer, the position and failure of the parent's mount, and its server's view of it. That message has not been provoked.

**Test.** `test_every_fork_of_a_starved_storm_succeeds_with_its_write` in `scenarios/overload/test_starved_storms.py`. It replaces two expected failures that could neither force their faults nor fail, one for this loss and one for the failed calls that were [seen once](../limits-of-leases.md#seen-once-and-never-explained). It fails for either.
