# One budget for work on trees

## The problem

Every limit on a server's work was a count: four archives, 500,000 paths, sixteen walks, 20,000 calls. Counts multiply, and one workspace of nested directories or hard links took a server past any size. The work also ran on the threads that commit, and went on after its caller had left.

## Jobs that must grow

A diff or a merge does not know its size when it starts. Jobs that each hold some memory and wait for more can wait for ever. These options were weighed on paper.

| option | why not |
|---|---|
| Reserve the largest size for every job | Two jobs would run at a time, though nearly all need a few megabytes. |
| Release everything and start again, larger | Every job would have to be restartable, and an archive that is arriving is not. Only the walk over a tree's chunks does this, since its branches tell its size after one cheap try. |
| Let the oldest job always grow | The oldest may be a download that never grows and lasts an hour. The others then deadlock behind it. |
| Let a job overdraw | That is no bound. |

Half of the budget is an overflow that goes whole to the first job that cannot grow otherwise. No job may be larger, so that one always finishes. The price is that one job gets at most half. An eighth is kept for small first reservations, because strict order would put every `ls` behind a queue of merges. The three parts are plain semaphores, which are first come, first served, and replay in the simulation.

The proof of no deadlock needs each job to have one reservation. Two places nearly broke that. An archive's import calls the server that it runs in, and a check asks a leader that may be itself. The first now reads only what needs no reservation, and the second holds none while it asks.

## Threads

Jobs run on a second runtime with half as many threads as cores. A job is polled there inside the first runtime's context. Otherwise a connection to the store that a job opened would live on the busy threads, and the next commit would borrow it from the pool. Lower priority for those threads was not tried: the bystander's figures did not call for it.

## What the budget does not cover

A finished reply belongs to the network. If it kept its reservation, callers that never read would stop all merges. So replies have a limit of their own, past which a read is refused. Packs that are arriving are treated alike. Making those wait would be kinder, but over HTTP/2 the waiting streams fill the connection's window, and the admitted ones then cannot finish.

A minimum rate for everyone would fail a healthy caller on a slow link. It applies only while someone else wants the turn.

## Connections

A timeout for each body looked simplest. But the calls of one HTTP/2 connection share a link, and a congested host's single call can wait long while its others move. So a connection is judged as a whole, by ticks of 15 s. Counting ticks and not time keeps a server that was paused from closing every connection when it wakes.

## What the measurements found

The server had 4 cores of a busy machine, and the store had the `s3` profile. A bystander wrote 4 KiB and called `fsync` in a loop, for 15 s under each load. `docs/performance.md` has the final figures.

After diffs, reads and archives were on the budget, only `check` was left, and it was the worst of all. Eight at once took the bystander's p99 from 101 ms to 528 ms and the server to 3.1 GiB, and kept three cores busy after their callers had gone. Each held eight batches of 64 MiB and verified them on an unbounded pool of threads.

A server's resident memory is more than its reservations. One import of an archive of 500,000 files is charged about 540 MiB, and the server peaked at 1,193 MiB. That includes its caches and whatever the allocator had yet to give back; we did not split it further.
