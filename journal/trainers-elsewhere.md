# Python for a trainer on another machine

The Python package served only a trainer that sat on a host. `run` started `forklog enter`, and the guide
wrote files with `(fork.path / "x").write_text()`, which follows a link that the agent left to anywhere on
the host. Harbor and Inspect expect an image to go in, commands to run, and files to go up and down. This
entry records the choices made in building that on [`exec`, `put` and `get`](../docs/commands.md).

## `exec` is a method of its own

`run` could have chosen between `enter` and `exec` by where the mount is. It does not, because the two run
different programs: one has the machine's root and the caller's variables, and the other has the image's. A
script would have changed its meaning when a fork landed elsewhere. They share the bounded output and the
reading of an outcome, so both raise `Fenced` and `TimedOut` in the same cases.

A repeated key can find that its first output is gone. Raising would hide the exit code, which is what the
caller came back for, and returning the rest as if it were whole would be a wrong answer. So the gap is
marked and `truncated` is set, as for output past the limit.

Cancelling must reach the host. anyio, which Inspect uses, cancels again at every `await`, so an awaited
`exec/kill` in a handler would never be sent. The kill is a task of the client's, which `close` waits for.

## Renewals

Each lease has a task on the client's loop. The blocking client's loop has its own thread, so a trainer that
computes for minutes still renews. The asyncio client could have used a thread too, but then a trainer whose
loop had hung would keep its mounts for ever, which is what a term is there to prevent.

A running command holds one of a client's 512 calls for 10 s at a time. Behind a few thousand of those a
renewal would wait longer than a short term, so renewals and kills have 64 calls of their own. This came
from reading the code, and not from a failure.

## The adapters

| question | options | choice |
|---|---|---|
| how Inspect moves files | `put` and `get`; commands | Commands. Inspect requires one user's permissions, through symlinks too, and `put` has the host's |
| how Harbor fetches a directory | `export`; `tar` in the container | Harbor's own `tar` helper, which filters what it unpacks. `export` keeps absolute symlinks, which would lead onto the trainer's machine |
| a lost host | roll back and carry on; fail | Fail. Neither framework knows where a step began, and background processes would be gone. Inspect's `SandboxUnavailableError` was wrong too, since it lets the sample go on and be scored |
| a task's network policy | ignore it; refuse every `no-network` task; look | Look at the container's routes at the start, and fail on a mismatch either way. A verifier that cannot install its tools gives 0, which looks like a real reward |
| Inspect's check with 1 MiB of arguments | raise the limit on requests; a script | A temporary script, so that one check does not double what every caller may make a server hold |

## What was checked

The tests put the nodes in one network namespace and the trainer in another, with TLS between them. The
trainer is `nobody`, has a token for one namespace, and can read no mount. Neither side has a route out.

- Harbor ran 8 scripts as root and as another user, twice each. All 32 rewards were those of plain runc on
  an overlay of the same image. Five of the 16 tasks must score 0, so a provider that ignores the user fails.
- All 50 of Inspect's checks pass, with none marked as expected to fail. The image's user is not root, since
  the checks of permissions cannot pass for root under any provider.
- The README's example loses the busiest of three hosts while all 16 forks are in their tests.

## Wrong guesses

- pip chose Harbor 0.26.0 beside Inspect, although 0.32.0 was listed, and that looked like a conflict between
  the two. They got an environment each. Pinning 0.32.0 showed the cause: one of its dependencies could not be
  had. The adapter was written from 0.32.0's source, and has run only on 0.26.0.
- The example's test first looked for its markers at the wrong depth under the hosts' mount directories, and
  then tripped over a mount that had no lease yet. Neither was a fault of the cluster.
