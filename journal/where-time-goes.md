# Saying where a command's time went

## The problem

PostgreSQL took 37 s to start in a fork, and its outcome said only `waited_seconds: 0`. The cause, its `fsync` calls, was found in PostgreSQL's own log. No call listed a lease's commands or showed which leases were busy.

## Choices

| question | options | chosen |
|---|---|---|
| Whose waits? | By command, from the process id in each FUSE request; or by lease | By lease. A command that waits for a database which an earlier command started makes no request itself, and that is the case that went unexplained. Throttling is the container's for the same reason. |
| When is the host asked? | The command's clock already asks four times a second, but misses the first and last quarter second; or two more questions on the local socket | Two more, the first 10 ms into the command, so that a quick one asks nothing. They decide no outcome, and are given up after 2 s. |
| How does `top` know? | Figures in every heartbeat; or asking the hosts | Asking. Figures for 120,000 leases every 2 s, relayed to every server, would cost far more than an occasional look. It samples for half a second, so hosts keep no history. |
| Where are commands kept? | In the ledger; or in the lease's shim | In the shim, which has their outcomes already. A commit for each command would add a trip to the store. So the list ends with the lease. |
| Who logs an ending? | Each transaction that ends a lease; or one task that reads the ledger afterwards | The task that frees the lease's place. A transaction may fail after it has logged, and a new way to end a lease would be forgotten. |

The status page used to fetch every host with all its lease ids every 2 s, and drew a row for each. It now gets a summary with at most 100 hosts, teams and endings.
