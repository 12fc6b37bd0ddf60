# What each call does if it arrives late or twice

A client sends a second copy after a second of silence, a server sends a call on to the next leader, and
a proxy may hold any copy for as long as it likes. Several losses came of taking a current lease, or a name,
as proof that a request was fresh. So every call was read with one question: what does a copy do after a
rotation, an ending, a new leader or a moved name?

A new leader changes no row below unless it says so. Keys, refusals and answers are in the log, and a
deposed leader can neither commit nor confirm a read.

Five things stop a copy:

| guard | |
|---|---|
| id | It names its object by an id, and no id is given out twice. |
| key | The first outcome is stored under the caller's key, for as long as the key's session or base lasts. |
| series | A refusal of any copy is [stored](bugs/replayed-first-copy-applies.md), and stops the others. |
| answer | A success is stored under the series for a week, whatever becomes of the base. |
| epoch | It names a lease, and is `fenced` once that has ended. |

## Calls of clients

| call | guard | a second copy | a late copy |
|---|---|---|---|
| `create` | key, series | gives the same session | The same, wherever the base's name has moved. [Also for a day after that session's delete](bugs/key-goes-with-its-session.md). |
| `fork`, `merge` | key, series | gives the first answer | The same, and `not_found` once the parent or the target is deleted. |
| `resume`, `spawn` | key, series, epoch | gives the same mounts, and [restarts no term](bugs/repeated-resume-restarts-term.md) | `fenced` once [all its leases](bugs/repeated-spawn-fails-whole.md) have ended, and [that end is committed first](bugs/repeated-resume-overwrites-packs.md). It moves no mount whose path a caller may have. A late takeover finds its key used, and ends no later lease. |
| `commit` | key, series, answer | gives the same base | [The same, even after its delete](bugs/late-commit-makes-deleted-base-again.md). |
| `pull` | series, answer | gives the same base | [Leaves the name where it is](bugs/late-pull-takes-name-back.md). |
| `delete-base` | id or answer, series | succeeds | [Spares the name's next base](bugs/repeated-delete-base-takes-new-base.md). |
| `delete` | id, series | succeeds | Finds the session gone, or its refusal. A delete by label is a listing and then deletes by id. |
| `trim` | id, series | changes nothing | Names its position by number, so it trims nothing newer. |
| `sync` | epoch | saves again | Saves, or is `fenced`. |
| `pause` | epoch | gives the same position | The same. It cannot reach a later lease. |
| `renew`, `renew-many` | epoch | starts the term again | The same, so a mount may outlast its last real renewal by the delay. It revives no expired term. |
| `exec`, `put` | key and series in the shim, epoch | runs once | Gets the first outcome or [the refusal](bugs/refused-put-applies-later.md). |
| `exec/write` | offset, epoch | adds no byte | The same. |
| `exec/control` | id, epoch | does nothing | The same, among the command's last 64 controls. |
| `exec/kill` | key, epoch | does nothing | Kills only that key's command. If it comes first, the command never starts. |
| `import/begin` | key | opens a second upload, which is given up after a minute | Gives the finished base, or opens an upload that nobody finishes. It takes no name. |
| `import/write` | id | finds [equal bytes](bugs/import-corrupts-its-own-base.md) | `fenced` once the import is over. A stray pack is collected. |
| `import/finish` | id, key | gives the same base | The same, and `fenced` after its delete. A refusal closes the import. |
| `import/touch`, `import/share`, `import/index` | id | changes nothing more | Refused once the import is over, or its base gone. |
| `cluster/drain` | series | changes nothing, and gives the current state | The host carries out only the first copy of a series. |
| `cluster/add-shards` | | changes nothing | Names a total, and is refused if there are more by then. |
| `gc`, `check` | | runs again | The same. Neither touches what is retained. |
| `show`, `show-base`, `list`, `list-bases`, `log`, `graph`, `ls`, `cat`, `diff`, `get`, `exec/read`, `du`, `usage`, `unsaved`, `hosts`, `is-own-mount`, `cluster/status`, `cluster/strangers`, `check/progress`, `files/open`, `files/chunks`, `pack/read` | | reads again | The same. One of a bare session also has its holder save. |

A copy that its caller did not number has only the guards that need no series. A call that ended in
`unavailable` may still apply, once, since no copy of it has been answered.

## From hosts to servers

| call | a second copy | a late copy |
|---|---|---|
| `host/append` | Gives the same position [if the record has the same change](bugs/repeated-resume-overwrites-packs.md). | The same after a rotation or an ending. One that was never applied is `fenced` after the ending, and before it the host is still sending that very record. |
| `host/fold` | Changes nothing. | [Changes nothing after a rotation](bugs/late-fold-after-rotation.md), passes over newer roots, and is `fenced` after an ending. |
| `host/rotate-upload` | Gives the lease's present upload. | The same, since it names the upload that it closes. |
| `host/release` | Gives the same position. | The same, or `fenced` if the lease was taken first. [Only a saved lease sends it](bugs/release-without-a-save.md). |
| `host/abandon` | Succeeds. | Changes nothing unless that lease is still that run's. |
| `host/confirm-lease`, `host/greet` | Reads. | Reads. |
| `host/prove-store` | Finds the same object. | Finds it deleted, and so names its caller a stranger for 10 s. That undoes no proof. |
| `host/heartbeat` | Counts as a sign of life. | The same, so it can put a lapse off by one term. Its sequence number keeps it from replacing newer news of the host. A lease that it lists is looked up, and revoked if it has ended. |

## From servers to hosts

| call | a second copy | a late copy |
|---|---|---|
| `mount/open` | Gives the same paths. | `fenced` after an ending, which the host remembers until a server has committed it and 16,384 more have passed, and on any other run of the host. |
| `mount/flush` | Saves again. | Gets the lease's ending. One that overtakes its `mount/open` by over 0.5 s ends that lease before it has a write. |
| `mount/revoke`, and a lease in a heartbeat's reply | Does nothing. | Is sent only for an end that is committed, and so is always true. |
| `mount/shim` | As the call that it carries. | The same. |
| `mount/set-draining` | As `cluster/drain`. | The same. `mount/drain`, which earlier releases use, has no series. |
| `mount/rehearse` | Makes a hidden mount, which goes after 2 s. | The same. It names no lease. |
| `mount/prepare`, `mount/start-containers` | Hints. | Hints. |
| `mount/held-calls` | The host counts no moment twice. | It counts a real cut as if that had been later. |
| `mount/probe`, `mount/status` | Read. | Read. |

## Between servers, and between hosts

| call | a second or a late copy |
|---|---|
| `server/pass-on`, `server/forward`, `server/to-host` | As the call that it carries. A server that sends a call to a second leader numbers it as a second copy. |
| `server/create-in` | As `create`. A call only moves to higher shards, so every copy meets the first. |
| `server/hold-at`, `server/hold-point`, `server/grant-mirror`, `server/pin-again` | Pins for an upload that is named by id. If that has closed meanwhile, the pin is dropped when its owner next asks. |
| `server/unpin`, `server/revoke-mirror` | Names an upload that is done with, and can never be used again. |
| `server/find-namespace`, `server/repair-mirrors` | Finds the work done. |
| `server/renew` | As `renew-many`. |
| `server/collect` | Collects again. |
| `server/ping`, `server/heartbeats`, `server/heartbeats-for` | Advice. A ping's answer counts only for the run that gave it. |
| `server/undelivered-revocation` | As `mount/revoke`. |
| `server/ask-pin`, `server/was-heard`, `server/list`, `server/usage`, `server/list-needs`, `server/find-era`, `server/has-pin`, `server/audit-log`, `server/grants`, `server/links-below`, `server/forked-from` | Read. |
| `cache/get`, `cache/await`, `cache/working-set`, `cache/forget` | Read, or cost one more fetch. Every chunk is checked against its hash. |

## How it is tested

The simulation's network loses calls and answers, delivers calls up to a minute late, and
sends answered ones again. Its workload
deletes bases only by id, and gives each commit a new name, so it could not meet the bugs with names.
`crates/testbed/sim/tests/late_copies.rs` now uses one name twenty times on such a network. `late_requests.rs`,
`names.rs` and `attempts.rs` in `crates/control/server/tests/sessions` each force one order of the copies. The
history checker repeats keys and races copies. Its `late_copies.py` plays a story of creates, deletes, takeovers
and a name that moves, and then sends each of its requests again, in a random order and under faults.
