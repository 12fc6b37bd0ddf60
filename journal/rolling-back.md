# Rolling back in one commit

## The problem

Python's `roll_back` made four calls: `show`, `fork`, `merge` and `resume`, with a pause in the background. It took 0.5 s at S3's latency, could stop half way, and was not there for any other client. A dozen files in `bugs/` are about it. Two faults were left that no client could mend: it [hung or lost its place](bugs/roll-back-loses-its-place.md) in a full cluster.

## No merge is needed

The merge was always a fast-forward within one family. A record names its root and its tail, and a fork's first record already copies those of another session. So the new session's second record does the same, with a link to the checkpoint. No tree is read, and the end of the old lease, the fork, that record and the acquire are one transaction. The collector already allows for a copied root and tail, because of forks.

## Where the new session starts

| option | verdict |
|---|---|
| Always where the lease's session did. | Wrong for a checkpoint before that start: a later merge would undo the parent's steps in between. |
| Search the ancestry for whether the checkpoint descends from that start. | It fails after a first roll-back, once the lost session is deleted. |
| At the start of the checkpoint's own session, if both sessions started at the same position. | **Kept.** A checkpoint always descends from its own session's start, so merges are right whatever the guess. Only the baseline of `diff` depends on it. |

## The same session

A client that moves by itself cannot hand out a new session. Its caller still has the old id in a variable, and would merge a session that lacks every later turn. So `same_session` adds a record to the old one. It is refused if anybody else has touched the session since the lease, so only the lease's own writes are undone.

This broke an assumption of `history::fold`, which took any tail whose last span starts early enough for one that reaches the record itself. It now checks the span's end too. The session also stops being private, since that pass of the collector takes each record to build on the one before.

## The place

The new lease takes the old one's place in the same transaction, so no other call can come between. A place that is kept after a drain or a loss used to be only in the leader's memory, and a new leader guessed from the session's `touched`. That [failed both ways](bugs/kept-place-is-only-in-memory.md). The row in the index of places now outlives its lease, with a mark, until the place is used or given up. We planned to store the time of the end too. A new leader that simply keeps each such place for 10 s needs no clock, and errs on the side of the move.

## What failed

- The first version ended the lease and then found that the named host was draining, which the server had not yet heard. An existing test caught it. A roll-back now rehearses the mount first, as a takeover does.
- Two roll-backs to each other's full hosts would each wait for the other. So one that has to queue for a host that takes sessions ends its old lease at once, and keeps its place meanwhile.

## What stays in Python

A checkpoint must outlive its session, so the client remembers which points have the same files, and names another if the first is gone. A checkpoint of another family is an ordinary fork.
