# A move undoes modes outside the workspace

**Open. Found by** an independent test of moves, which left eighteen kinds of state in a container, drained its host, and looked again.

**Fault.** After `chmod 700 /dev/shm`, `chmod 600 /dev/zero`, `chmod 600 /etc/hosts` or `ln -sfn x /dev/stdin`, the workspace still moves by itself. The new container has the defaults again, and nobody is told. A task that is about such a mode would get a wrong score.

**Cause, inferred from what is seen.** `left_behind.files` lists new and removed names and changed bytes, and no change of a mode or of a link's target.

**Next.** Compare each entry's mode, owner and link target with those at the container's start. A device's ctime will not do, since some kernels move it on a write.

**Test.** `scenarios/clients/test_moves_of_modes.py`, a strict expected failure.
