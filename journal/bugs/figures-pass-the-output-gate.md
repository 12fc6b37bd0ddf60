# `top` and metrics told of a sync that was not saved

**Found by** reading the code of the gate.

**How it showed.** A sealed program synced, and then filled 48 MiB of `/dev/shm`. With the save held, `top` and `container_memory_bytes` showed the memory, and `commands_total` the command's end.

**Cause.** Both were exempt on purpose, since operators need them most while the store is out.

**Fix.** A container's figures and a command's end pass the gate. A scrape waits for 2 s at most, and then repeats a lease's last figures. `top` waits for 1 s, and then shows only what the lease spends on saves. They are a kind of output of their own, which no program waits for. Otherwise a scrape in an outage would have counted as a stall of the lease.

**Left.** The host's own traffic and load are no lease's figures, and follow what its programs do.

**Tests.** `test_no_figure_tells_of_an_unsaved_sync` and `figures_wait_for_a_sync_and_keep_nobody_waiting`.

**Cost.** A scrape starts the saves that sealed leases owe, up to 2 s early. With saves that take over 1 s, `top` shows no CPU for a lease that keeps syncing.
