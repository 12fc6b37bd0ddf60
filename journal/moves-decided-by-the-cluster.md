# The host and the leader decide a move

## The problem

A tester's record of 236,896 calls found breaches only around moves. A move lost about 100 returned writes in six tries, and an automatic one undid other callers' synced files. The decision was written twice, in Python and in the E2B front, and both acted on a survey that was old by the time of the commit.

## The design

1. **A move is a pause.** The leader saves, rehearses the mount, pauses and acquires. The new host keeps the rehearsed seat for 10 s.
2. **The old host judges a healthy lease.** Every remote call passes a door in the host. A move shuts it if no call is inside, has the shim surveyed, and either marks the lease as pausing or opens the door again.
3. **The leader judges an ended lease** in the heir's transaction, from the stored survey, the caller's checkpoint, and a row that says whose commands and puts the lease's records may have.
4. **A release carries the lease's stalls,** which are added to its session in the same commit.

None of the alternatives below was built, so they have no numbers.

| choice | the alternative | why not |
|---|---|---|
| Two commits | Freeze the mount, commit, and thaw on a refusal | If the leader dies, somebody must thaw. A pause needs no undoing, and the key finishes it |
| The door is in the host | Close the shim, as a drain's last survey does | The shim would have to reopen when a host's request is dropped. A lock guard does that by itself, and the simulation runs the real one |
| Each record names its callers | The leader stores the caller before it passes a call on | That is a commit before every lease's first command, or else it misses a stranger who came first |
| The same | Compare counts of commands | One extra may be a stranger's, or the mover's own |
| The host is asked twice | Ask only at the pause | A lease with a live shell would take a seat elsewhere at every try |
| Only stalls outlive a lease | Killed containers too | Every pause would wait for its shim. A loss already forbids an unnoticed move |

## Writers through the path

A write through an open lease's path has no caller, and was at first undone with the mover's own. Only the last of these was built.

| option | verdict |
|---|---|
| Undo only what was saved after the mover's call arrived | A write beside a running command is still lost. |
| Look at who syncs, and not at who writes | A drain promises unsynced writes too, and `sync` and `fork` name no caller. |
| Tell the container's mount from the path's | FUSE does not say through which mount a request came. |
| Compare PID namespaces | That needs the right to trace the writer, and a shim without a runtime has none of its own. |
| Follow the writer's parents up to a process with the shim's name | Chosen. It needs no state, so it survives an upgrade in place, and a writer that cannot be seen counts as an outsider. |

## What it does not see

One stranger's command keeps its lease from ever going back past a saved record, even if a later checkpoint has that command: the row does not say when it ran.

## Cost

A move with unsaved writes waits for three commits in a row, where its save and its acquire used to share one. An idle one waits for two. With the profile `s3` and one new file, the median of 20 moves on the command line went from 64, 82 and 69 ms to 169, 181 and 185 ms in three alternating runs. That compares a release build of 0.8 with a debug build on a loaded machine, so it is an upper bound.

Each refusal of an unnoticed move takes one, as every final refusal does. A lease's first record after a command or a put has one more row of about 20 bytes.
