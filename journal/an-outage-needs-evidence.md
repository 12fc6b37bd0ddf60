# An outage needs evidence

**The problem.** A poll for a command's output waits up to 10 s on a healthy cluster. When one failed, each client guessed how much of that wait had been lost, and each guessed differently. An upgrade of 0.3 s came out as 8 s in Rust and 6 s in Python, where 2 s take a score away.

**The rule.** A call is *failing* from a failure until the start of the attempt that succeeds. Before that failure, and in that attempt, it is *held* only for as long as its server was silent or has named a stall. Stretches of under a second are dropped. `outage_seconds` is the failing time, or the held time as far as it came on top of the command's own run.

| option | verdict |
|---|---|
| Count only the attempts that fail | No. The first of them is the healthy poll. |
| Count only the pauses between attempts | No. A server that waits for a leader before it refuses would hide most of an outage. |
| Count a silence in full, like a failure | No. A frozen server costs a long and quiet command nothing, and its 3 s would take the score. |
| One library for both clients | No. The Python package has no native code. |
| The same few lines in each, and one file of traces | Chosen: `delays.rs`, `_stalls.py` and `crates/client/tests/delays.txt`. |

The Rust client now adds held time to `outage_seconds`, as Python did. Python bounds it by when the outcome arrived, and no longer by when its caller read it.

**What remains.** If a call fails twice with a healthy poll between, as in two restarts within 10 s, that poll counts. A server that freezes and is killed within 4 s leaves no evidence of the freeze.
