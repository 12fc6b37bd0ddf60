# What a workspace remembers of its calls

**The problem.** Five bugs of 0.8 came from three pieces of state in `Mover`: the keys that had finished, the keys that were open, and a flag on each call for overlaps. Each was updated in another place, and only for some kinds of call. A repeated key set the checkpoint back, and keys applied again after a move.

**The rule.** A key belongs to its first send. `History`, in `_history.py`, has no I/O. It records the key's lease before the send, and refuses the key under any other. A move forgets only the keys whose first send it undoes.

| option | verdict |
|---|---|
| Record keys in more places | Not tried. The list of places was the bug. |
| Trust a repeat's answer if no change has followed its first send | Dropped on paper. A `sync` or a survey may have come between, so each key would need two more counters. |
| Learn nothing from a repeat | Chosen. With `carry_on` the client surveys and saves before the repeat returns. Without it, a host's death after a repeat is `Fenced` until the next `sync=True`. |

A command's answer can also arrive after that of a later `sync`. So the checkpoint is the newest save that any answer has named.

**The laws.** `test_history.py` visits every order of three calls, two repeats and two moves, in about a second for each kind of call. No key applies twice, no call that returned is undone, and the checkpoint never goes back.

**What remains.** A key from an earlier process looks new. A caller's own `on_output` sees both tries of a command that `carry_on` repeats.

## Once the cluster decides

The client used to judge a move itself, and so could void the calls under way as it began. Now the leader may refuse, and a silent host may come back and finish them. So they go on, but none returns before the verdict. They are void only if the move has happened. If the move gets no answer, they raise `Unavailable` with their keys, for which each call now has its key before its first try.

Each refusal costs a commit, and the client no longer knows what an obstacle is. So it remembers the survey with which it was refused, and asks only every 8 s while surveys find the same.
