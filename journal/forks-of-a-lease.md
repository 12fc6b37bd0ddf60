# Letting a fork name a lease

## The problem

A fork [once lacked a finished write](bugs/fork-once-lacked-a-write.md), and over 100,000 forks since have not repeated it. Reading the code leaves one way to that picture, which is by design. A trainer writes under lease 3. The host is lost, and somebody resumes the session as lease 4. The trainer, which has heard nothing, forks the bare session and gets children without its write. The session was `held` in between, but only until that resume, and [even a resume that was never answered](bugs/fork-during-failing-resume.md) lifts that.

The server cannot refuse that fork, because the user of lease 4 sends the same request, and for that caller the answer is right. The request has to say whose writes it needs.

## Options

| option | verdict |
|---|---|
| `sync` by lease, and then fork the position | Right, and what the adapters do. But it takes two round trips and two commits, where a fork of a bare session shares one with its save. People who have a one-step call use that. |
| A field `lease` in each request | It would be needed in `fork`, `spawn`, `merge`, each source of `merge-many` and `commit`, each with a flag and a keyword, and each must be kept out of old keys' hashes. |
| **A lease's id as a spelling of a position** | Chosen. All those calls parse one type and settle it in one function, so they gain it together, and no old request changes. |

## What it means

`l-0-1-1-3` is the bare `s-0-1-1`, with the condition that lease 3 is current or was released after its final save. The check is made before the holder is asked to save, so that a lost lease costs the next holder nothing, and again afterwards, since a takeover may overtake the save.

We weighed letting a paused lease stand for the position at which it was paused. That position may be trimmed, and a caller who forks after a merge into the session would silently miss the merge. `pause` already gives that position to those who want it.

A lease that was lost with nothing unsaved is `fenced` too, since no server can know that it had nothing. The error gives the last saved position.

The lease is part of the request that a key names. A repeat of a fork that succeeded gets its first answer even after the lease is lost.

The calls that read files take no lease. They did at first, but they also take a base's name, and a base may be named like a lease. Forbidding such names broke a test, and would have let a lease hide a base that was already stored. A reader can `sync` its lease and read that position.

## Cost

Two more reads of the session's row, which the call has in its cache anyway.
