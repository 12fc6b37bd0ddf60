# Search inside a trial

**The problem.** An agent could reach its trial's workspace and `spawn` from it, but the children had none of the task's variables, directory or user, nobody deleted them, and the verifier always scored the original. So a search inside Harbor or Inspect could not win anything.

**The design.** A *branch* is a handle whose session can be replaced. The framework's environment is the first branch, and `fork` gives more environments of the same class, so an agent's code runs in a fork unchanged. `restore` spawns one child of a checkpoint, swaps it in, and pauses the old session.

| question | options | choice |
|---|---|---|
| How does the trial adopt its winner? | Merge the winner into the trial's session; or swap sessions. | Swap. A merge needs the target paused, can conflict, and cannot go backwards. |
| When is a fork deleted? | At `stop`; or with the trial. | With the trial. A search frees its hosts early but returns to old checkpoints late, and a checkpoint is a position of its session. |
| Does a lost fork take the score away? | Only that fork fails; or the trial does. | The trial does. The lost fork might have been the winner, and the lower score would be forklog's doing. All branches add to one count of outages, so a wide search reaches its bound sooner. |
| What of an entrypoint? | Always run it again; never; or ask. | Ask. Many seed a database, which would overwrite the agent's work, and many start the service that the task is about. Neither default is safe. |
| What if it then fails? | No score, as at the first start; or carry on. | Carry on. The agent has had the files, so it could otherwise void its own 0. Later [the call came to refuse](whose-doing-an-end-was.md#process-1-in-forks). |
| May `restore` take any position? | Yes; or only this trial's checkpoints. | Only those. `not_found` for a made-up position cannot be told from a session that somebody deleted, which is a disturbance. |

Running processes are not forked. A checkpoint counts them, at the price of one command, so that their loss is not silent.

An independent test restored checkpoints of eight damaged systems. With a file in place of `/etc`, the runtime failed to start the fork's container, which counted as forklog's failure and so let an agent void its 0. That is now refused as the task's own error, like a directory in place of `/etc/hosts`. The test also showed that an edit to `/etc/hosts` is gone after a `restore`, since no session saves that file. A checkpoint now [carries it](how-sessions-start.md).

**Not done.** A fork does not wait for room on a full cluster.
