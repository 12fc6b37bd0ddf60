# Sessions that carry on

## The problem

A drain saved every file, and trials were lost all the same. Under Harbor one drained host lost 6 of 16 trials, just as a killed one did, and a tree search lost 4 of 8. The drain killed running commands, and an idle client's next call got `fenced`. Every trainer needed a retry loop.

A first attempt stayed a patch. It repeated turns unasked, through one class with 21 fields, and a mistake there changes a score silently. The rule is now the other way round: a session moves only when it is known that its task could not tell. `_move_rule.py` is that rule, with no I/O, and `_moves.py` follows the calls.

## Who ends the old lease

| option | verdict |
|---|---|
| The host pauses each lease once it is quiet, behind a gate that every call passes. This was the patch. | It ends a lease that has a live shell, which could have run for the whole notice. It also strands a session that has nowhere to go. |
| The client pauses, and then resumes. | Two commits, and the session is stranded if every host is draining, as before an upgrade. |
| The client makes one [`roll-back`](rolling-back.md) that keeps the session. The host only gives notice, and pauses what is left at the deadline. | **Kept.** The holder's save and the new lease share a commit. With no room, nothing changes. |

The client surveys the lease just before. A third party that starts a command by the lease's id between the survey and the commit is fenced, as by a takeover. A survey inside the host's save would close that gap of a few milliseconds, and is not built.

## How an idle client hears

A reply says `draining`, but an agent can think for longer than a notice of 20 s.

| option | verdict |
|---|---|
| In the replies to renewals. | They come every 200 s under the adapters. Every 2 s, they would be 60,000 a second at the target size. |
| A long poll for each lease. | A connection and a task on a leader for each of 120,000 leases. |
| One call a second for each client, which names its hosts. | **Kept.** Any server answers from its table of hosts, with no commit. |

The same call says which hosts are unheard. That is one server's view, so the client asks the lease's leader before it acts. `show-lease` says `silent` once the lease would have lapsed with the shortest timeout. So every trial can ask for more patience, and one that can move still leaves after 8 s. We first meant to choose the timeout by `carry_on`, but whether a trial can move changes from turn to turn.

## Whether a refused command had begun

If a lease is paused under a client that had no notice, its next command gets `fenced`. To send that again is safe only if it never began.

| option | verdict |
|---|---|
| The server marks the refusal of a first copy as `not_started`. This was the patch. | Unsound. A server passes a call on again when its leader dies, under the same number. |
| Compare the time of the lease's end with that of the call. | It puts clocks into a question of safety. |
| The shim counts commands. Each checkpoint has the count, and so has a draining host's pause, once it has shut the door. | **Kept.** Equal counts prove it, whatever happened to the call on its way. |

A dead host can say nothing, so a command that is sent before anybody has noticed the death counts as begun, and needs `carry_on`.

We first made that last survey after the lease was marked as ending. Reading the shim showed that it stops its container at the first call after that mark, so the survey could have found no processes beside a tmux that it had just killed. It now comes before the mark.

## What a survey looks at

Processes, by name; services that are more than `sleep`; names in `/dev`, `/dev/shm` and `/dev/mqueue`, and System V's tables; the three files in `/etc`; and the layer over an `--image`. The init looks at those in memory, since under gVisor the machine sees none. `/etc/hosts` is compared by its bytes, because a fork is given its parent's.

Two more things came up only while writing it. A lease that has met a failure of the machine's must not move, or the new lease would have nothing to tell of it. And a process that keeps starting its successor is in neither of two listings, so a newcomer in the second counts too.

## What the client knows

It has one value: a checkpoint and what that leaves behind, as of the last call that returned. Any change makes both unknown unless it ran alone and reported them. So a new way to change a workspace stops moves until it is taught otherwise. A workspace whose path has been read, or whose lease's id has been used, never moves, since the client cannot see those writes. Nor does one that has run no command, whose lease may be meant for another process.

Once a move is decided, every call that is under way is void, even one that then returns an outcome. Otherwise a command could return and be missing from the checkpoint.

## Time

A dead host makes calls fail for about 11 s, which would be a stall and void the score. No process of the task lives through that time, so a try that a move voids counts as queueing: it matters only if a limit then runs out.

At first every trial saved after each command, so that a death between turns cost nothing. That charged a verifier which wrote 30 MB to a slow store for the save, and lost its reward. So only `carry_on` saves, which is a wait that Docker does not have. Harbor's clock is given that time back once the outcome says how long it was. A limit that runs out in the middle of one long save is still the trial's own. Inspect's and mini-swe-agent's clocks are not ours.

## Measured

`scenarios/adapters/test_spot_machines.py` runs Harbor, Inspect and mini-swe-agent on a scripted model. These are from one run each of 64 trials of 10 turns on 6 hosts, of which 2 are taken away. It was an unoptimised build on a busy machine, with a store that adds no latency. Every trial scored. A turn's time leaves out its command's own work.

| | | moves | commands repeated | a move's median | a turn's median, before and after | the longest turn, before and after |
|---|---|---|---|---|---|---|
| drained | Harbor | 22 | 0 | 0.10 s | 0.08, 0.08 s | 0.36, 0.65 s |
| | Inspect | 22 | 0 | 0.46 s | 1.09, 1.07 s | 1.8, 2.6 s |
| | mini-swe-agent | 28 | 0 | 0.26 s | 0.07, 0.11 s | 0.15, 0.93 s |
| killed, with `carry_on` | Harbor | 22 | 22 | 0.09 s | 0.10, 0.06 s | 0.56, 12.1 s |
| | Inspect | 27 | 27 | 0.17 s | 1.12, 0.42 s | 1.9, 11.8 s |
| | mini-swe-agent | 22 | 22 | 0.08 s | 0.09, 0.08 s | 0.24, 11.8 s |

In a third job each trial kept a process. None was moved, and those on the drained hosts had errors that named it.

## Checked again, independently

Other jobs ran on a release build and the `s3` profile, with two servers, six hosts and a Debian image, on a machine with a load of 70 to 120. Each turn ran `git status`, wrote a file and checked the sums of all earlier ones. A drained host was killed once it was empty, or after 20 s. Each row is one run.

| 64 trials, of which a third are struck | | scored | moves | repeats | a turn's median before, s | the longest in the 3 s before; the 5 s after |
|---|---|---|---|---|---|---|
| drained | Harbor | 64 | 24 | 0 | 0.05 | 0.09; 0.50 |
| | Inspect | 64 | 23 | 0 | 0.12 | 0.66; 0.85 |
| | mini-swe-agent | 64 | 24 | 0 | 0.07 | 0.11; 0.35 |
| killed, with `carry_on` | Harbor | 64 | 24 | 24 | 0.10 | 0.18; 12.3 |
| | Inspect | 64 | 23 | 23 | 0.14 | 0.52; 12.4 |
| | mini-swe-agent | 64 | 25 | 25 | 0.11 | 0.24; 12.0 |

So the longest turn at a drain grew by 0.19 to 0.42 s, within the goal of 0.5, with no change to moves. The earlier 0.8 s was of an unoptimised build. With a real tmux, no trial was moved, and 72 of the 73 that were lost had an error that named it. The last said only that its client knew nothing, probably because the deadline had cut its command short. Such an error now gives what the host found at the pause.

A fault in mid-job never meets a trial's start, its verifier or its end. So twelve more jobs, of 1,776 trials in all and 24 or 32 at a time, had two hosts after another two taken away from start to finish: drained, killed, frozen, drained with 1 s of notice, and drained in a full cluster.

- The last lost [one trial to a bug](bugs/move-loses-both-hosts.md).
- One job of killed hosts gave 15 of 160 trials no score, for stalls, while the machine's load was near 300 and its memory short. The cause was not established. Two more runs of it, of 512 trials, lost none.
- All used the admin's token, and so missed that [teams heard no notices](bugs/teams-hear-no-notices.md).

## Waiting a minute

Calls gave up after 30 s, so with a longer host timeout a dead host showed as `unavailable`, and trials could ask for only 13 s.

| option | verdict |
|---|---|
| Give the adapters' client a timeout of 80 s. | Every outage would take that long to be reported, and hosts use that number too. |
| The server tells every caller to go on waiting. | `--timeout` would no longer bound a call. |
| **A workspace that was given a host timeout lets its calls go on while `notices` calls its host unheard.** | Kept. It is bounded by that timeout and the 16 s that a lapse can add. |

It has a price. A preempted host never returns, so a trial that cannot move now fails after about 64 s and not 17. It helps only a trial whose calls do not fail meanwhile, since 2 s of that void its score.

## What is next

- A trial without `carry_on` is lost with its host, even between turns. Saving while the model thinks would cost its limits nothing.
- A shell cannot move, so Terminus-2, SWE-ReX and Inspect's `bash_session` still lose their trials. That needs processes to be saved.
- The next host fetches ahead only from its mount on, by the same hints as any resume. It could fetch the old lease's working set during the notice.
- A host that restarts within a few seconds is never unheard, so its idle workspaces find out at their next command, which then needs `carry_on`.
- The command line and the Rust client do not move by themselves.
