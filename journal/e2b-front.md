# The E2B front

`forklog e2b` serves E2B's API over the Rust client, so that frameworks with an E2B provider need no adapter. [Its page](../docs/e2b.md) says what it does. This one says why, and what was measured.

## No state in the front

A sandbox is a session. A few labels have its template, deadline and pause, and one encrypted variable has its settings. No label says whether it runs. That follows from the session's holder and from how its last lease ended, so a front that dies between two calls leaves nothing to repair. Every front ends overdue sandboxes, since each step is safe to take twice.

| choice | instead of | why |
|---|---|---|
| A resume is a `roll-back` of the last lease | `resume` | That could follow a lease that the front never saw, and hide its loss. |
| A command goes to one lease, which is first tried with a call that changes nothing | a retry after `fenced`, or a `show` each time | The first cannot prove that the command had not begun. The second waits for the store. |
| Hosts keep background commands, with real process ids | ids and buffers in the front | Any front can take a process up. |
| File calls run in the container's static init | `put` and `get`, or Python in the image | They need the sandbox's user and its mounts, in any image. |
| A move is a pause, judged by what the host found as it paused | a `roll-back` after a survey | Another front may start a command in between. |
| A parser of its own for forms | `multer` | It refused sound uploads now and then, and buffers without bound. No new crate was needed. |
| A listener of its own | the nodes' | Theirs drops a reply that is not being read, as an SDK's background handle may do. |

Four bugs have their own pages: [a paused sandbox killed](bugs/e2b-paused-sandbox-is-killed.md), [a false loss](bugs/e2b-mounting-lease-passes-for-lost.md), [outages that were scored](bugs/e2b-outage-passes-for-a-timeout.md) and [dropped input](bugs/e2b-early-head-drops-input.md). [Timeouts](timeouts-through-e2b.md) have theirs too.

## The SDKs' own tests

These are a selection from version 2.68, run through `E2B_DOMAIN` with TLS in a namespace that has only loopback. The goal was 95%. They ran once before the work on timeouts, stalls and ports, and once after it, on a release build of `f0905606` with Python's SDK 2.68.1 and JavaScript's 2.68.0. Both runs gave these counts, for the same causes.

| | passed | the others need |
|---|---|---|
| Python | 383 of 396 (96.7%) | a `boot_id` of the sandbox's own (6), metrics (4), processes that outlive a pause (2), one message's wording (1) |
| JavaScript | 230 of 237 (97.0%) | processes that outlive a pause (3), `boot_id` (2), metrics (2) |

Python's two tests of processes that outlive a pause end with status 500, which looks like the new answer for a port that forklog has failed. The same request by hand showed that it is the refusal to wake a sandbox without its processes.

The frameworks ran on both builds too. Harbor 0.26's E2B provider solved 16 of 16 trials with its oracle, from a Dockerfile. The sandbox code of slime, uni-agent and NeMo Gym ran unchanged, and each got a `SandboxException` when its host was killed. In the second run, each wrote a file, ran a command and read the file back, and after the kill both the running command and the next one said "Do not score it". NeMo Gym used SDK 2.50. slime needs `--template-key=image`. None of these runs in CI, which drives the Python SDK on `scenarios/e2b/`.

## Speed

Release build, `cluster up --runtime runc --e2b`, no TLS, on 32 shared Xeon cores with a load of 14 to 34. Each of three runs alternated 200 of the SDK's `commands.run("true")` with 200 of the Python client's `exec` of `bash -l -c true` in the same sandbox. It then made seven forks of 16 after a write, and read the file in every child. Ranges are over the runs, in ms, and **bold** misses the goal.

| | store's profile `none` | `s3` | goal |
|---|---|---|---|
| `exec`, p50 | 5.9–9.1 | 28.0–28.2 | |
| `commands.run`, p50 | 7.9–11.9 | 37.9–38.9 | |
| the difference | 2.0–2.8 | **9.9–10.7** | 5 |
| `fork(count=16)`, p50 | 20–27 | 102–123 | 200 |
| the same, slowest | 25–43 | 170–**240** | 200 |
| `create`, p50 | 7–10 | 125–191 | |

A bare HTTP request took as long as the SDK with `s3`, so those 10 ms were not the SDK's.

### The 10 ms

We had suspected the 25 ms for which a host waits for a command's end, but this command ends well within those. The cause was the front's first question to the lease. Its answer needs no confirmation, yet the leader began one for every call that it passed on. Confirmations take turns, so the command's own waited for the rest of that read of the store. The leader now begins none for such a call. We found that by reading, and did not time it apart from the front's other changes.

These are p50 in ms, by the same method with `s3`, from three runs of each build in turn under a load of 35 to 60.

| | before | after |
|---|---|---|
| `exec` | 30.9, 29.4, 28.5 | 29.8, 31.6, 30.8 |
| `commands.run` | 41.6, 40.6, 41.1 | 34.6, 34.8, 31.2 |
| the difference | 10.7, 11.2, 12.6 | 4.8, 3.2, 0.4 |
| `fork(count=16)` | 134, 148, 158 | 165, 159, 132 |
| the same, slowest | 152, 196, 170 | 187, 181, **210** |

Large files, long outputs and many sandboxes at once were not timed.
