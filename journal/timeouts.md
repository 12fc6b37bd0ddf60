# What `--timeout` bounds

## The problem

A script must not hang on a dead cluster, and an import of a large tree must not fail after 30
seconds. One deadline for the whole command cannot do both, and a flag that users must raise for
large jobs is a wrong default.

## What each command does

| work | rule | why |
|---|---|---|
| one ordinary call | the timeout bounds it, and a slow attempt gets a rival after a second | gets round a frozen server |
| import | each pack is a call of its own, with no rival | a second copy of 4 MB on a slow link only makes it slower |
| `gc` | one attempt for as long as its server answers pings; the timeout counts from the first failure | with rivals, three collections would run and the first to end would report only its share of the bytes |
| `sync`, `pause`, `fork`, `merge` | the timeout starts afresh if the holder uploaded part of its backlog meanwhile | see below |

At first a long call trusted the server to give up. Trying `--timeout 2` from a shell during an outage of
the store showed how wrong that was: `check` took 10 s, `gc` 20 s and `import` 61 s, each the
server's own patience, once or twice over. Now a long call makes a small read beside it, five times
per timeout, and ends if that read does not get through.

## A slow sync

A sync waits for the host's backlog, up to 512 MiB. The client sees only silence, both when the
store is down and when it is slow. We considered streaming progress in the reply, but every call is
one request and one reply, which the simulation and the HTTP API rely on. So the client asks with a
second call, five times per timeout. A call that takes its usual time never asks.

The test caps a host's bandwidth, writes 200 MB and syncs with a timeout of half the time that takes. It failed twice
before it passed:

1. The first measure of progress was the memory held by unsaved changes, on the guess that it falls
   smoothly. It is not tied to uploads, and it rises while a program writes. The host now reports
   the bytes that the store has acknowledged.
2. The question itself then took 12 s to answer. The bandwidth cap was a single queue, so a reply of
   100 bytes waited behind every pack. Heartbeats did too. That alone would explain the first
   failure as well. Small messages now pass the queue, as they would on a real network card.

Progress counts only up to the size of the backlog at the first look. Otherwise a call stuck for
another reason, such as a fork whose hosts are all dead, would wait for as long as the parent kept
writing.

## When it does run out

The outcome is then unknown, and the remedy is to repeat the command with the same key. A user who
gave no key did not know the one that the client had made, so the hint now prints it.
