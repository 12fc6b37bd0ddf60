# Timeouts through E2B's SDK

## Problem

`exec` stops a command's clock in a stall. E2B's SDK keeps its own, and raises a `TimeoutException` when that runs out, which a trainer scores. The front can only say something else first. It looked once, 2 s before a deadline, and only under timeouts of a second or more, so [several failures](bugs/e2b-failures-that-the-front-kept-quiet.md) passed.

## What the SDK does

This is from the source of version 2.68 for Python. That for JavaScript was not read.

| call | its timer | after a broken connection |
|---|---|---|
| commands, and calls on files but for the next row | is sent as `Connect-Timeout-Ms` | it asks `/health`, for 5 s |
| a file's read or write | `request_timeout`, 60 s by default, which is not sent | the same |

If `/health` gives 502, or nothing, the SDK raises a subclass of `TimeoutException`. Any other answer lets the connection's own error through. `is_running` sends the same request, and needs 502 to return false.

## What the front does

- **It searches until the deadline,** from 2 s before it, or from a tenth into a shorter timeout. It asks the host for the lease's stalls five times a second, and that question now skips the output gate, since it lists no command.
- **It gives a transfer up** after a stall of 2 s, which takes the trial's score anyway, or after 5 s of failure at the servers. A shorter patience would fail sound writes in every failover.
- **It labels a sandbox before it breaks a download off,** so that any front answers `/health` with 500 for the next 30 s. `/health` also gives 500 after 4 s. A note in one front's memory would not do, since the question may reach another.
- **It refuses the next call after 2 s of stalls,** before that does anything. So a timeout that it could not explain in time still takes the trial's score, if the trial goes on.

| option for stalls between commands | why not |
|---|---|
| refuse every later call, as the adapters give no score | a sandbox would be dead for good after one upgrade of its host |
| let any command's end count as having told | nothing shows whether a command in the background is ever read |
| keep what has been told in a label | a commit for each stall of each sandbox. A front that forgets only tells again, so the label is written only when a lease is about to end with a stall untold |

A sandbox now has nine labels for its metadata, where it had ten.

Under a timeout of less than 1 s, a host that takes half of it to answer anything gives no score. That can happen to a sound host on a starved machine. Forklog's own delay has then used up most of the command's time, so a timeout would be the worse answer.

## What no front can tell

1. **A host's silence that begins within 2 s of the deadline.** The front sees only that a question has had no answer for less than 2 s. A program's burst into a queue gives the same, [as a host's own rule concedes](one-rule-for-time-limits.md#cuts-of-one-to-two-seconds). To refuse would let that program void its zero. `exec` can wait for the silence to prove itself, and the front cannot, since the SDK's timer ends the call. The first question of a short timeout is the one exception that we chose.
2. **A failure in a transfer whose timeout is near.** Two requests with timeouts of 1 s and of 1,000 s are the same on the wire. A front that gives up after *t* seconds of trouble is too late for a timeout with less than *t* to spare, and one that gives up at once fails every transfer that meets a slow request. So some *t* must be chosen. It is 2 to 5 s, and a [host timeout](../docs/spot-machines.md#host-timeout) if the host falls silent while the transfer's own bytes may be filling its link.
3. **A front that sends nothing.** Whatever the SDK raises then is its own choice. If the connection breaks, the class is `SandboxUnreachableException`, which a trainer can tell apart. If the front is frozen or cut off, it is a plain timeout.

In each case the SDK gets the same bytes, by the same time, as in a run where a timeout is right.
