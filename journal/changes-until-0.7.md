# Every change of releases 0.1 to 0.7

This is the changelog as it stood at 0.7, with each fix, each cost, and the order of each upgrade to the next release.

## 0.7.0

This release only fixes bugs. journal/bugs has each one, and the README has those that are open.

### Upgrading from 0.6

Nodes of 0.7 do not run beside earlier ones, and the stored format goes to version 5.

1. If store keys are limited by prefix, let hosts write and delete under `cluster/alive/`. Servers need that, its listing, and `cluster/addresses`, which a log's bucket has too.
2. Let builds end. One that is cut short leaves an unnamed base and a session labelled `forklog-build`, which you must delete. Run `forklog cluster drain HOST --pause` for each host. Stop the hosts, and then every server. Take a backup if you may want to go back.
3. Install the new program, and run `forklog init --adopt --config FILE --store URL` once, with `--log-store URL` if there is one. For a local cluster, `cluster down` and `cluster up` do all of this.
4. Start the servers and then the hosts. Upgrade the clients last, since they send fields that 0.6 refuses.
5. Run `forklog check`. It names each base of 0.6 whose files share inode numbers. Build those again, or build `FROM` them, and delete the old ones. To keep a session's files, `commit` it and build `FROM` that. `forklog build-cache --free` frees the old steps, which no build uses again.

operations.md has the details. Then check your programs against this table.

| if a program or a deployment | it must now |
|---|---|
| moves a store, restores it to another address, or runs a drill | adopt it first |
| expects a killed host's leases to end within 4 s | allow 8 s, or 22 if a server had already stopped hearing it, or use `resume --takeover` |
| deletes by label over HTTP | give the `labels` to `delete` too |
| takes a lease from `show` or `list` before its resume has returned | wait for it to be named, which is once its host has mounted it |
| drops Harbor trials that lack `reward_valid`, or reads their `control/` | follow the trainer's rule, and give `--retry-include RuntimeRequestError` |
| relies on a trial's `fsync` returning before its save | set `FORKLOG_FSYNC=background` |
| expects a trial or a build's `RUN` to fail in a full cluster | expect it to wait |
| looks for `RuntimeRequestError` when a task's entrypoint ends | look for `EntrypointEnded` |
| uses a child's old workspace after `roll_back`, or calls that after its block | use `resume` or `spawn` |
| builds through a client of 0.6 with a `.dockerignore`, or reads the rules of `build/plan` | upgrade. The rules are now `parts`, and not regular expressions |
| builds over HTTP | keep asking until `built`, and give a new `key` to try a failed build again |
| builds past the limits, or under an unusual platform variant, or `ADD`s a damaged archive | expect a refusal that names the line |
| merges an image with `--preset code`, and wants lines merged outside git's work trees | add `--lines` |
| merges with `--exclude '*.db'` | use `'*.db*'`, or the source's log is a conflict |
| calls `services` after a shim was killed | expect `interrupted`, and pause and resume to start them |
| expects `ECONNREFUSED` for the host's own address in a container or a sandbox | expect `EHOSTUNREACH` |
| expects `not_found` from a `put` whose file was removed under it | expect `invalid` |
| reads `/v1/forward` with a WebSocket client of its own | answer pings |
| `ADD`s an archive with a directory where the image has a symlink, such as `bin/` | repack it. The directory replaces the link, as under Docker |
| gives the name of an image from before 0.6 to another image | use an admin's token, once |
| expects `fenced` from a repeated `spawn` whose leases have all ended | read each child's `ended` |
| gives `headroom` to a running trial's forks | give it only to the call that starts the trial |
| expects a queued call to fail once its team's limit is lowered | cancel it |
| repeats an `exec` by its key | send the same input again |
| kills a command that has exited, and wants its daemons kept | not kill it |
| sends `attempt.last_refusal` with `cluster/drain` | quote the number that comes back, as for any call |
| restarts a host during `drain --wait` | expect the drain to fail |
| alerts on a server's `ready` | also alert on `shards_leaderless`. A damaged shard leaves it ready |
| runs hosts under Kubernetes | apply `packaging/kubernetes.yaml` again, which gives a pod longer to save |
| gives `cluster up` new flags while its nodes run | run `cluster down` first. They were ignored |
| lets only root run `slirp4netns`, read `/etc/resolv.conf`, send pings or pass a host's firewall | allow user and group 65533 too, as which a container's network now runs |
| fills one host with waiting resumes or spawns that ask for it | use `--host any`, or raise `--capacity`. They now leave that host's kept places |
| expects an outage to end a call that has queued | give it a timeout |

### Fixed

- **Leases.** A host that reaches the store keeps its leases through any cut from the servers. A dead host's sessions are freed, and a `--ttl` ends, although one server keeps restarting. An idle host notices that it has lost the store. A host's start spares a host below its directory. A resume that mounts nothing changes no owner. Nodes check that their keys may use `cluster/alive/`. A slow commit lets no other call take a new lease, and a lease that a listing has named moves only once it has lapsed. A server that wakes in a split drops no healthy one.
- **Saves.** No lost reply confirms a save that the store will expire. A file that is written again after its pack was lost is stored. A fork has the writes in a mount whose resume has not yet returned.
- **Copies of a store.** No server serves one until it is adopted, `--adopt` pairs no copy with a live bucket, and a reload moves no mount to a drill. `--retention` does not count a backup's time on the shelf.
- **Deleting and names.** `delete --label` spares a session that has lost the label. No name hides a spelling of another.
- **Builds.** Built files have inode numbers of their own. A build deletes only what it made, and a late, repeated, cancelled or refused one moves no name. A Dockerfile or a `.dockerignore` is bounded before it is expanded. Many silent differences from BuildKit are gone, and `ADD` needs no `tar` in the image. A damaged cached step is taken again, and a deserted build's space comes back.
- **Merges.** A database with its logs, and a conflicting scratch directory, come whole from one side or are a conflict. `left_behind` lists what did stay. A file of an image that root has only rewritten is unchanged, and one that was moved to what stays behind keeps its old name. `--preset code` empties no directory that it lists as left behind.
- **Imports.** A repeat is judged by its contents. Python's fails if a file changes under it. A host's `--owner` takes no new file of an image.
- **The queue.** No host passes its capacity, and a team's limit holds through restarts and failovers. One team's `headroom`, or a call for one host, holds back nobody else. No restart refuses a queued call, and a takeover works in a full cluster. A spawn that fails gives its leases back. Ctrl-C leaves the queue. Trials that need one host leave room there for their forks, and a deadlock is broken however long the line is.
- **Drains.** A waiting or late drain undoes no `--undo` or restart, and a late `quota` no later one. A drain names the leases that were lost under it.
- **Rewards.** Harbor's verifier runs once, and the adapter never makes a reward. A trial's `fsync` is a save. One refused task does not end its job. The frameworks' limits leave out the store's latency, a download's save and a failing server. A child that is rolled back keeps its labels and its patch. Inspect gives no score after the entrypoint's end, and its `restore` in a subtask keeps `bash_session` working. No crowded directory keeps a Harbor trial from ending.
- **Commands.** A time limit that has run out is final. A command's output does not wait for the store. One with no input has `/dev/null`, and an image's volumes exist. A `put` file appears whole. A killed shim's successor keeps the image and starts no service again. Under runc and crun, a task's entrypoint and a `RUN`'s shell are process 1. No `pivot_root`, broken root or signal to its caller gains a command anything. A refused `exec` fixes no `--image`. No loss of a container hides another, and two callers of one key cannot mix their inputs.
- **Networks.** A refused connection does not crash `slirp4netns`, and a sandbox cannot reach its machine's loopback. A network's helper has no privilege, is bounded in memory, cores and ports, and passes on no sibling's datagram. A forwarded stream ends cleanly only if its service closed it.
- **Checks.** `check` names every harmed session or says that its list is cut, and one damaged family does not stop `gc`. A collection beside it does not make a sound base look damaged. One `gc` frees families that merged each other often, and a series of imports from new commits lets the earlier ones go.
- **Local clusters.** A killed `cluster up` leaves no node that `cluster down` cannot find.
- **The status page** takes a team's token, names a lost store or a damaged shard, and keeps its sessions current.

### Costs

- Each `fsync` of a trial takes a trip to the store. A task with a tight `timeout` of its own may need `FORKLOG_FSYNC=background`, and a trial that saves without end can take ten times its limit.
- A save of copied or rewritten files first reads from the store what it shares with the old ones.
- Each lease has its own mount of an `--image`, so siblings no longer share its cached pages.
- An import reads each file twice, and `COPY --from` and `ADD` store their bytes again.
- A cached build reads all that its steps added, and a context is uploaded whole.
- With several servers, a call that has queued is let in 0.3 s later. Waiting spawns from an unmounted session fill only the places that are not kept.
- A forwarded connection has fixed buffers, and so is slower, above all for a distant caller.
- A container's init has `CAP_SYS_ADMIN` and `CAP_SYS_PTRACE`, which no command gets. An entrypoint's end kills the running commands, as under Docker.
- Ctrl-Z does nothing while a command with a time limit or redirected output has the terminal.
- A frozen host's leases lapse after about 9 s. A resume whose server dies waits for that if its host is lost too.
- After a failed write of a pack, a lease's later data sets out only once that one is stored.
- Under `--preset code`, some moves out of a workspace's top directory are conflicts. Their files were dropped.
- Inspect runs up to two more commands for each sample.
- Beside long trials, a large waiting spawn can wait for three of their lengths.
- After a `pivot_root` outside `unshare -m`, a sandbox's later commands no longer share their mounts.
- `--retention` deletes nothing for one whole retention after the upgrade.

Three runs of the rollout benchmark show no cost beyond their noise.

## 0.6.0

This release fixes losses, wrong scores and security holes, keeps a large cluster from collapsing under its own retries, builds Dockerfiles, and lets teams share a cluster. journal/bugs has each bug.

### Upgrading from 0.5

Nodes of 0.6 do not run beside earlier ones, and the stored format goes to version 4.

1. Run `forklog cluster drain HOST --pause` for each host.
2. Stop the hosts, and then every server. Take a backup if you may want to go back.
3. Install the new program, and start the servers and then the hosts.
4. Upgrade the clients. Those of 0.5 keep working, but their Harbor and Inspect adapters can void a trial on a store that is merely slow.

operations.md has the details. Then check your programs against this table.

| if a program or a deployment | it must now |
|---|---|
| starts the first server of a new cluster by hand | run `forklog init` first. `cluster up` does so itself |
| starts a copy of a local cluster that has a `--store`, or gives a cluster with `--log-store` new bucket addresses | give `--adopt` once, to `cluster up` or `init` |
| has a proxy between its servers | pass TCP through unchanged |
| reaches a service on the host from a container with `--network out` | name its address, as in `out,10.0.0.5`. The adapters take `FORKLOG_HOST_ADDRESSES` |
| reaches its own machine from a sandbox of `enter` or `run` | pass `--share-net` |
| installs a seccomp listener of its own, in a sandbox or in a container with a network | do without. A process can have only one, and forklog's keeps it from the host |
| uses `enter` or `run` in a session that was given `--cpus`, `--memory` or a `--network` without `none` or `out` | use `exec`. Those limits were ignored, and the command is now refused |
| uses `enter LEASE` with no cluster named, or behind a load balancer with no token or no server that answers | give the mount's path |
| keeps a token or a key in a directory of over 400 entries, or in one that it cannot list, and uses a sandbox | give the secret a directory of its own |
| builds a gVisor sandbox from `enter --spec` | use `exec` |
| relies on a trial's `fsync` waiting for the store | set `FORKLOG_FSYNC=wait` |
| takes a positive `waited_seconds` for an outage | read `outage_seconds` |
| merges an image with `--preset code`, and wants nothing of `/tmp` or the logs | add `--exclude /tmp/` and the like. They now merge, and the target keeps each directory there that has a conflict |
| merges a database that one side changed with a `-wal`, `.wal` or `-journal` file that the other did | expect a conflict, and choose a side |
| repeats an import with its key | send the same files, and on the command line use the same token |
| gives an import or a commit a name that a pull has had | choose another name, or use an admin's token |
| downloads Harbor artifacts that nearly fill its disk | make room: a download takes at most a third of what is free |
| catches Inspect's `OutputLimitExceededError` from a command | expect only the output's end, with no error |
| computes a mount's path from its lease id | use the path that `resume` gives. It has more levels after a host's first 50,000 leases |

### New

- `forklog build` makes a base of a Dockerfile, with no Docker. Harbor and Inspect build the tasks that name no image, and take Compose files of one service. `commit` can set a base's variables, directory, user and entrypoint.
- A session records its variables, directory, user and services, and forks inherit them. `forward` reaches a container's port.
- Teams share a cluster by `quota`, and a full cluster queues the calls that have `--wait`. Placement allows for memory. `label` changes a session's labels.
- Each outcome says where its time went. `top`, `show LEASE` and the status page show why a rollout is slow.
- `merge` takes up to 64 sources, and commits them together.
- `exec --image` fetches only what is read, and a host's leases share one mount of it. The old copies in the cache's `images` directory can be deleted. A deleted image now keeps its data until the families that used it are deleted.
- Some errors have a `code` beside their kind.
- A trial of Harbor or a sample of Inspect can take checkpoints, fork, and be scored on its best fork.
- There is an environment for mini-swe-agent, and a deployment for SWE-ReX.
- `show LEASE` and the `fenced` error say why a lease ended. An admin's listings name each session's namespace.
- `forklog bench recovery` measures how a large cluster comes back from failures.

### Fixed

- **Overload.** Servers' pings no longer wait behind their other work, so a busy server is far less likely to be taken for dead. A host proves its store once for all servers, and probes a failing shard once for all its saves. Servers admit calls by their delay, and waiting saves by their bytes. A host that has lost the store is chosen last and is not ready. A dropped server rejoins soon after a split heals. A shard's takeover makes half as many trips to the store. A killed host's leases lapse soon although the servers are split, and a `--ttl` runs out although its server keeps restarting.
- **The store.** A false `NoSuchKey` no longer lets a deposed leader serve an old file, or makes sound data `corrupt`. A server refuses a prefix with no cluster. A copy of a cluster cannot join its original. A damaged write during `gc` destroys no pack. `s3://` URLs work in every AWS partition, and `pull` follows the whole of a registry's challenge.
- **Time limits.** A command cannot outlive its limit by `splice` or by leaving many daemons. It pays a fixed price for waiting in its mount, and is excused the rest, so an outage that its host meets through peers no longer times it out. Its own traffic does not pass for an outage, and a store's frequent errors do not pass for latency.
- **Scores.** A command cannot end its own lease with a large mapping, or void its score with a file lease or a limit on the container's init. A Harbor agent that breaks its verifier scores 0. Damage that a host's disk does to an `--image` is not scored. A right solution no longer scores 0 for the store's latency. One refused task does not end a job, a cancelled trial leaves no session, and hundreds of samples share one client.
- **Keys.** A call that was given up cannot apply after its repeat was refused. A key stands for one archive or directory.
- **Security.** No token can choose the files that another's import or pull gives. A container's way out leads neither to its host nor to three more clouds' metadata addresses. A sandbox does not reach its machine. gVisor refuses the mount of `enter --spec`, in which its `sync` would save nothing.
- **Files.** Other programs see the `mtime` of a write to a mapping at once. Files of 0.1 get small inode numbers when a mount first shows them. `get` refuses a file of any size that is rewritten while it is read. An ended lease's path can never be made again. On Linux 6.1 and 6.12, an ordinary user's host keeps mapped writes to files that it may not read.
- **Merges.** `--preset code` merges an image's scratch directories. A database is never paired with the other side's log. A host with a wrong clock leaves no build stale.

Large writes to the layers of `enter` and `run` are now about six times slower, since their data is journalled so that a full disk is noticed. Workspaces and `exec` are not affected by that. Opening a SQLite database for a single query takes nearly twice as long, since the attributes of a file that may be mapped are no longer cached.

## 0.5

This release only fixes bugs. journal/bugs has each one, and the README has those that are open.

### Upgrading from 0.4

The stored format stays at version 3, and calls between nodes go from version 4 to 5.

1. Let the hosts' store keys write, read and delete under `cluster/proofs/`, and the servers' under `cluster/ends/`, `cluster/marks/`, `cluster/outsiders`, `log/probes/` and `log/routes/` too. Remove any lifecycle rule that would expire the cluster's objects, since a server now refuses such a bucket, as it does one that keeps a damaged write.
2. Give every address in `--servers` and `--url` its scheme, and see that one of each host's `--servers` answers. Upgrade the program that signs `--family` tokens, since a family that a new server makes refuses those of 0.4.
3. Restart the servers one soon after the other, and upgrade the hosts in place, in either order. A host whose configuration file has changed since it last started or reloaded refuses the upgrade until one of its servers has had it. While the servers are of two releases, `check` is `unavailable`. Mounts keep saving and pausing. Until both sides are upgraded, a host takes no new session. Containers and sandboxes that are running keep their old behaviour until their leases end.
4. Upgrade the other clients, after the servers.
5. Have a host's supervisor signal only the host, as the unit's `KillMode=mixed` does, and give a unit of your own `CPUWeight=100`. Unset `fs.fuse.default_request_timeout` and `max_request_timeout`, or the host will not start again.
6. On a machine that has run gVisor, run `chown 0:0 /dev/null`. If you use the `--spec` recipe for gVisor, copy its new line.

A host cannot go back to 0.4 in place. Drain it, and start the old program on an empty mount directory.

Then check your programs against this table.

| if a program | it must now |
|---|---|
| reads or runs from a mount while it is paused | expect `EIO` or `SIGBUS` from the start of the pause |
| lists a host's mount directory | pass over dotted names, and the dangling links that stand at ended leases' paths |
| passes a merge `--exclude '*'` or `'.*'` to leave out `.git` | add `--exclude .git`. Stored links keep their old meaning |
| reads the outcome of a command that another caller killed | expect `interrupted`, where it had the exit code 137 |
| looks for `Fenced` or the like as a Harbor trial's exception | read `reward_valid`. The exception is `RuntimeRequestError`, and its message starts with the old name |
| uploads files to a Harbor task whose image has no `touch` | add it to the image |
| passes `--share` or `--private` at or below the fixed path, or a new `--share` to a later command | leave it out. It was ignored, and now exits 2 |
| names with `--share` a directory that leads to the fixed path or has a token or key file in it, or shares a home that does | share its other entries, or make it `--private`. It now exits 2. A wider `--share`, such as `/`, still works, but no name can be made directly in such a directory |
| needs the kernel's keyrings under `enter` or `run` | keep its credentials in a file |
| repeats a `put` that was refused part way | use a new key |
| imports a Python environment with an `--at` at which it was not made | give the right path |
| `put`s a file to `DIR/` | name the file |
| takes any failure of `delete` with several sessions to mean that none went | repeat it after `unavailable` |
| stops a host that has unsaved writes and no server | send a second signal after `--timeout` to give them up. The unit now waits 15 minutes |
| repeats a `create --key` after deleting its session, to get a new one | use a new key. For a day the repeat gives the first id, and another request is `key_reused` |
| takes `fenced` from a repeated `spawn` to mean that some child has ended | read each child's `ended`. The call is `fenced` only once all have |
| calls `fsync` with nothing to save while no server answers | expect it to wait |
| runs `enter LEASE` with no token, and a URL that the host does not use | give the mount's path |
| sends over 32 KiB of HTTP/1 headers, or a key that starts with `pull sha256:` | send less, or choose another key |
| moves the main bucket of a cluster that has `--log-store` | delete `log/owner` in the log's bucket if the name changes, and `log/routes/` if only this bucket's address does |

### Fixed

- **Saved data.** No late or repeated `resume`, compaction, `delete NAME`, `pull` or `commit --name` harms what came after it. Packs are create-only. `gc` and imports check what they copy or share. A save outlasts any refusal by the store or a proxy. A refused call stays refused if a proxy sends it again. A bare session is `held` whenever it may lack a write, and `--retention` spares a mounted one. A damaged delete removes no live object. A commit outlasts the loss of its slot, and SeaweedFS refuses a damaged write.
- **Mounts.** A write at a lease's path is in its session or fails, also beside the mount and after it has gone. So is a store to a mapping during a pause or an upgrade. A first `git status` outside the fixed path saves nothing. A read beside a truncation gives zeros only as seldom as on ext4. A store to a mapping does not undo a time that is set later. An ordinary user's host loses no store to a truncation or a failed write, and busy mappings put off no save for ever. Stores past the quota end no lease, and an owner's first call can change the top directory. An upgrade forgets no signal and no server, and is refused if `syncfs` would go unheard. Stores to a mapping start a save within 6 s, outlast a failed `write`, and past the quota get `SIGBUS` without ending the lease. Set-id bits are dropped as on ext4.
- **Leases.** A live host keeps its leases through refused connections, any split of the servers and half-copied credentials. An outage uses up no `--ttl`. A takeover ends no lease before its new host has made a trial mount, an empty `fsync` fails once the lease is lost, and a host that cannot save holds up no other's expiries. A `resume` or `spawn` that ends `unavailable` and is not repeated leaves no holder. A repeated `spawn` gives the mounts that last, with their owner. A server that loses only its writes or the log's bucket gives up its shards. A host that reaches one of many servers keeps its leases, and a server that all others refuse replaces no peer. A save shows its progress within a pack.
- **Restores.** Nodes work together only after proving that they use the same store. A log that has gone back in time stays closed, and nothing of it is collected. `check` reads each log from the store, and follows pins and merge ancestors. `down --purge` never enters a mount. A reload is refused if it changes the store, the store's keys or authority, or the credentials, by name or by contents, and no server accepts them. A drill cannot take the live `--log-store`. operations.md has the procedure for backups and moves.
- **Operators' commands.** A command that is under way follows its token's file, and a server with other keys than its peers denies no good token. `drain` answers for mounts that are on their way, and reaches only the named host. `sync`, `pause`, `renew` and `enter` refuse another cluster's mount. `pull` gives what its tag names now, keeps a repair, and takes up a layer with no length where it broke. `cluster` commands wait for a host that is saving, keep a moved directory away from its successor's mounts, and refuse a copy on its original's `--store`. `doctor` passes a store that throttles, and `gc` works beside an upload of any number of packs.
- **Merges.** `--preset code` leaves a whole repository or a conflict. A merge that brings only history is recorded. One that keeps reading outlasts `--timeout`, and no result depends on sessions' ids. Builds after a merge stay right through compaction, late forks and a clock that is ahead. `diff -p` follows git's conversions, and `diff` takes paths under the fixed path. A merge is charged for the paths that a git index of version 4 stands for, and is refused past its half of `--work-memory-mib`.
- **Commands.** A refusal of `put` or `exec` is final, and a failed `get` or `put` leaves the old file whole. Another request under a used key of `put` changes nothing. `get` gives one version of a file that is rewritten or appended to. `timed_out` counts none of forklog's waits, and comes only once no process of the command can run. What forklog or its host did to a command, even one that had met a limit before, is `interrupted`. So is a command whose layers a full disk has damaged. A killed shim is replaced, and what a container has sent outlasts a pause. Under gVisor, `sync` saves. With cgroup v2 each command has a cgroup, so `out_of_memory` goes to the one whose process was killed. Under systemd, `daemon-reload` leaves `--cpus` alone, and a host starts with `runsc`. A sandbox's network no longer stops at 1,000 connections. `run` delivers what its command sent over TCP, and outlasts a SIGUSR1 or SIGQUIT to its job.
- **Clients.** Reads of a bare session wait for a save that advances, and not for one that is stuck. Python pauses a block's mounts through repeated cancellations, writes a `get` to a descriptor in place, and loses no input through a command's second handle. Harbor and Inspect give no score to a trial that forklog disturbed. Inspect's `timeout` sends SIGTERM first. Files keep their modes, times and links both ways, and Compose files are read by Compose's rules or refused. `roll_back` keeps a child's limits, owner and diff. Python's `export` touches nothing outside its destination, and neither it nor `import_dir` succeeds with files missing. Long calls outlast a silent server behind a load balancer. Renewals have their own rate allowance, and pass over dead servers. A Harbor agent cannot void its score with large output or files, and Inspect's `timeout` spares daemons. Harbor's upload of logs replaces no file that a service still writes to. A Compose `healthcheck` is merged with the image's field by field. Python's `export` copies long paths, and counts an xattr that does not fit.
- **Security.** A hash gives no access to another namespace's bytes. Hidden paths and renewed tokens stay hidden. A sandboxed command cannot type on its caller's terminal or signal a sibling.
- **Crashes.** Long paths, deep images, odd replies and storms of listings, renewals, imports or `get` calls no longer end a node. Nor does an import whose caller hangs up. One sick host holds up no `get` from another. Pulls do not deadlock a server, and a host keeps the threads that it needs to save.

### What the fixes cost

The journal has a rollout timed before and after, in which a warm episode takes about a quarter longer.

- Callers of a killed host hear `fenced` within 4 s, where it was 2, and its leases lapse after 3 s, where it was 1. If two of three servers fail together, the third takes over after 3 s, where it was 1.5. No lease lapses while a server is silent, or for 2 s after it is dropped, and longer on a slow store.
- `fsync` waits where it used to fail, for a closed shard or a removed bucket.
- Two nodes make three requests to the store before their first call, and a busy shard makes one more write a second.
- Each commit is two writes to the store, side by side, and waits for the slower. On a store that is at its limit of requests, a small `fsync` takes about twice as long. Every write is also hashed with MD5.
- An `fsync` with nothing to save takes a call and a read of the store, and a takeover one more round trip and the making of a mount. While a live server is cut off from another, a dead host's leases take 40 s or so to lapse. A shard whose renewals wait puts off every expiry.
- Each refusal of a call that would change something is a write to the store, and leaves a small row for a day.
- An idle mount is flushed every 4 s while a file is open for reading and writing. Every `open` is a round trip to the host, which makes a warm `grep -r` about twice as slow.
- Each object is deleted by a request of its own, where one request took a thousand.
- A program outside its host's PID namespace never gets `EINTR` in an outage, and if it is killed it dies only when the outage ends.
- A pull shares layers only with other pulls of this release.
- While the store announces an expiry date for new packs or log slots, saves wait as in an outage.
- A merge between shards is charged for its source's earlier merges, and an import for its windows of zstd, so a very long history or `zstd --long` can need more `--work-memory-mib`.
- A host must be allowed to load XDP programs to run a container whose `--network` is a list.
- The adapters make two calls a second for each trial. A trial that times out after an outage has no score, even if it never waited. Nor has one whose processes have waited 2 s for outages, or whose agent kills the image's own service.
- Below 256 MiB of memory, a container's `/dev/shm` gets a quarter of it. A lease whose container leaves a connection open takes up to 2 s longer to end.
- Merges in a row that bring untracked files each cost as much as all the earlier ones brought.
- An import reads all that it shares, and a server runs three pulls at a time, where it ran four.
- With cgroup v1 too, each command has a cgroup, so that `out_of_memory` goes to the right one. A container's `/proc/self/cgroup` no longer names it.
- A host reads the store up to four times a second while a command waits for it, so that a store which has become slow stops the clock. If that takes over 100 ms it also opens a bare connection, to time the link.
- A command that ends past its time limit is `interrupted` if an outage may have held up the end of its input.
- A new family keeps the `--container-processes` of the cluster's commonest kind of host, so a later change of the flag does not reach it.
- Under `--image`, each command ends with a `stat` of every name in the image, to find damage to the host's copy. With 100,000 names that takes about 1 s on a busy machine, and each lease's shim keeps about 40 MB and peaks at 70 MB, where it took 9 MB.
- Each of Harbor's downloads waits for a save. In a container, `ulimit -m` shows a huge number, which marks a command's processes.

## 0.4

### Upgrading from 0.3

The stored format stays at version 3, and calls between nodes go from version 3 to 4. No order loses a write. This one keeps the wait shortest:

1. Restart the servers with the new release, one soon after the other. An old server refuses a family that has limits.
2. Upgrade each host in place, which keeps its mounts. Hosts no longer need `catatonit`, and now want `mkfs.ext4`. Until it is upgraded, a host can save and pause its mounts, but takes no new ones and runs no remote command. Containers and sandboxes that are running keep their old behaviour until their leases end.
3. Upgrade the clients, after the servers.
4. Import your images again, to record their architecture and entrypoint. An older base runs on any host, and its entrypoint is not run.

Then check your programs against this table.

| if a program | it must now |
|---|---|
| scores a command | treat the error kind `interrupted` (Python's `Interrupted`) as it treats `fenced`, and not score it |
| writes outside its workspace under `enter` or `run` | give the lease's first command `--share PATH` for results that must reach the machine, in the home too, and for sockets in `/run`; or `--private PATH` for installs. `--share / --share /run` gives the old view |
| needs more than 4 cores, 64 MiB of `/dev/shm` or swap in a container | pass `--cpus` to `create`, or `--default-cpus` to the servers. `/dev/shm` has Docker's size, and there is no swap |
| relies on `--container-memory-mib` or `--container-network` | know that these are now a host's maxima. The commonest host's are the defaults, unless the servers have `--default-memory` or `--default-network` |
| starts a server with `&` | redirect its output, or the command returns 2 s later, as under Docker |
| forks, commits, merges from or reads a bare `S` after its host died | resume `S` first, or name `S@saved`. It stays `held` even after `sync` or `pause` has ended the lease |
| uses `put` to write through a link to a directory | end `PATH` with `/`. A link that leads out of a workspace that is no image is now refused, so name the real path |
| reads the `parent` or position of a child after `roll_back` | expect the lost session's start as the parent |
| names one base `x` and another `x:latest` | choose another name, since those are now one. Existing bases keep theirs |
| uses Harbor's `--ek base=` with a verifier that has its own image | pass `--ek verifier_base=` too. An image's `ENTRYPOINT` now runs |
| needs a fork's ignored files after `merge --preset code` | pass `--take-source DIR/`. If the target changed any ignored file, all of the source's stay behind. Read `decided` from `--json`, since the plain output now has short notes |
| sets a host's `--capacity` to weight placement | know that it is still a limit, but sets the host's share only below about four sessions a core |
| runs over 448 commands at once from Python through a load balancer | have the balancer speak HTTP/2 |
| passes a merge a pattern that can match nothing | correct it, since it is now refused |

### Results that you can trust

- **An outcome says whose doing it was.** It names a signal, a kill for memory and the time limit, and has the command's CPU time and the lease's peak memory. An outage stops the limit's clock. A failed start exits 126 or 127 by its true cause.
- **No output is lost.** Lines that come just after the exit, as through `tee`, are kept. Unread output survives a server's death, and a repeated key gives the outcome however much was printed.
- **A container is Docker's default one,** so Java sees its limits. Cores, memory and network belong to the session: `create` and `fork` take `--cpus`, `--memory` and `--network`, and siblings always get the same. Nothing can reach link-local addresses without `--share-net`.
- **No write outside the workspace reaches a sibling or the machine.** Under `enter` and `run` the machine is read-only, and the home, `/run` and each `--private` path belong to the lease. Python's `run(env=…)` no longer uncovers the token file.
- **`fenced` is final.** A deposed server answers no `sync`, `exec`, `put` or `get`. So a `sync` with nothing to save now costs one read of the store. A takeover is heard in the middle of an upgrade, and an outage of the store uses up no `--ttl`.
- **`get` gives one version of a file, and `put` never writes through a link.** `diff` gives the same patch after a `roll_back` as without one.
- **`merge --preset code` leaves what `git merge` would** in one side's directory, so incremental builds stay right. It says what stayed behind and how to bring it, and settles an image's logs and temporary files.
- **Imports read images as other tools do,** take the right architecture (`--platform`), and never inherit a lost pack (`--no-share` stores everything afresh). A host checks its copy of an `--image`.
- **Harbor and Inspect give a task what it asks for, or no score.**
- `trim` and `gc` free a mounted session's old data. Git keeps its hook through an upgrade, and works in an overlay over a workspace. Certificates, tokens and settings may have a byte order mark.

### New

- `forklog pull` makes a base of an image in a registry that the servers' `--allow-registry` names. Harbor and Inspect pull what a task names.
- `exec --tty`, and Python's `workspace.start()`, keep a command open.
- Hosts run containers with crun and gVisor as well as runc, and have metrics for them.
- There are Kubernetes manifests, and `doctor` warns when hosts run no remote command.
- `forklog bench` has `rollout`, `spawn` and `exec`.

### Faster

performance.md has the figures.

- A `spawn` shares one commit with its parent's save, so make no `sync` before it. Placement follows each host's speed and load.
- A later command in a container costs a seventh of the CPU, and a container starts with its mount.
- Searches and `git status` cost less, and a program on an idle host gets its file calls answered on its own core. In a repository with the hook, this outranks a global `grep.threads` or `core.preloadIndex`.
- A cold host fetches what the parent read before the rest of the base, and a store that is short of requests is asked for whole packs.
- A busy shard sends a small commit twice at once. That shortens the slowest saves, for up to $0.70 an hour a shard.
- A killed host's children hear of it in about a second, and a server that cannot reach a host has another pass its calls on.
- Merges in a row no longer date earlier winners' files again. `check`, `commit` and deletes run side by side, and `check` shows its progress.

## 0.3

### Upgrading from 0.2

Most calls between nodes go from version 2 to 3. Nothing that a mount holds is lost in any order. This order keeps the wait shortest:

1. Restart the servers with the new release, one soon after the other. Until all are new, calls that need two of them, such as `list` and a first `create` from a base, are `unavailable`.
2. Upgrade each host in place, which keeps its mounts, or restart it, which saves and releases them. Until then an old host keeps its mounts and can save and pause them, but takes no new ones.
3. Upgrade the clients. Old ones keep working.
4. Import your bases again with `--refresh-git-index`, or add two settings in a session. Until then their repositories get plain git, which is right but slower. The first git in a mount drops the cache of untracked files that the old hook left. In an export of such a session, `git update-index --no-untracked-cache` does that. While any host is old, give `--no-git-hook` to old clients.

The first `commit`, or the first use of a namespace, raises the stored format to version 3, which earlier releases refuse. Use neither until every server is new. An earlier release does not know the rows of `--ttl` and `--owner` either, so do not go back once you have used those.

### Changes

- A fork's children go to hosts in groups of eight, where they went in fours, and one group stays on the parent's host. `forklog server --siblings-per-host 4` restores the size.
- `forklog bench storm` has the cases `many-bases` and `searched`, and `--git`, `--python` and `--erofs`. `--fault-time FILE` replaces `--faulted-at`.
- `forklog import --oci`, and `oci=true` by HTTP, make a base of a container image. Every import finds a stored base with the same layers or much the same files, and shares its data with no `--from`.
- A fork now inherits its parent's labels, and with `--resume` its mount's owner. So `list --label` finds the forks of a labelled session too. To tell them apart, give the fork another value for that label.
- `resume --ttl`, `renew`, `delete --label`, `delete --force` and `du` are new (lifetimes). `commit` makes a base of a session, copying no data.
- A token may name a namespace, and servers log who deleted what.
- A `gc` beside a shard's first `create` from a base could later let that base be deleted and collected under its sessions. Such bases are pinned again by themselves. Run `forklog check` once to learn whether any session has already lost files.
- A racing `create` and `delete` of a base no longer both succeed, a key may be its base's name, no late copy of a refused `create` or `import` applies, and checkpoints work in shards 255, 383, and every 128th after them.
- Retrying a resume no longer keeps a dead host's lease live, and a merge that another server passed on stops with its caller.
- A server that is too old for a call or for what is stored now answers `unavailable`, so that clients try another.
- `diff -p` follows sparse checkouts, attributes and changed ignore rules, and refuses by name a file for which it can give no patch. Of a submodule or a linked worktree it gives only the commit, as git does: for the files, add `-- DIR`.
- `server --log-store` keeps a new cluster's log in a bucket of its own, such as S3 Express.
- Sessions share a full link equally, hosts ease off a store that throttles, slow connections get more of them, and a takeover copes with a versioned bucket's slow listings.
- An import refuses a Python environment that leads out of the workspace, since its forks would run the original directory's code. Pass `--at "$PWD"`, or `at` in the API.
- Tar import takes the last of several members with one name, passes over labels, and has `refresh_git_index`. Every import accepts absolute git paths under `--at`, and imports and exports pass over xattrs that Linux cannot hold.
- A save no longer misses mapped pages that overfill the kernel's queue, and `mount -o remount` no longer hangs a mount.
- A host works in a privileged container, whatever loop devices its `/dev` has, and in a PID namespace of its own. To hear `syncfs` it needs `CAP_DAC_READ_SEARCH`, which root has. The package has a udev rule for its loop devices.
- A host's `--chunk-memory-mib` is by default a sixteenth of its memory, up to 2 GiB, where it was 512 MiB.
- Hosts keep no spare mounts and crawl no trees, so a child of a storm costs far less. A program that looks at every file of a fresh mount is slower: `git status` without the hook takes about 2 s on the Linux source. Remove `--spare-mounts-mib` from their command lines and `spare-mounts-mib` from their settings before upgrading. The metrics `spare_mounts` and `spare_mounts_used_total` are gone.
- `exec`, `put` and `get` run commands and move files from any machine. A host runs no remote command unless it has `--runtime`.
- `enter` and `run` start their command in a sandbox for each lease, and take `--cwd`, `--user`, `--env` and `--time-limit`. Upgrade a machine's host before its command line, and install `slirp4netns`. Then:
  - A program that used the machine's `/tmp`, `/var/tmp`, `/dev/shm` or `~/.cache` needs `--share PATH`, and one that relied on `TMPDIR` needs `--env TMPDIR`.
  - A program that used the machine's loopback, or took connections from outside, needs `--share-net`.
  - A nested `forklog` can only `sync`. Call the others from outside, or give the outer command `--in-place`.
  - Root's commands are in a user namespace. One that makes devices, mounts a disk or raises a hard limit needs `--in-place`.
  - Background processes are killed when their lease ends. A missing fixed path is made on the machine, as an empty directory.
- A command that the end of its lease cuts short exits 125 with `fenced`. That includes SIGTERM to `run`, which used to give the command's own code, and a `run` that lost its lease, which used to exit 3.
- Python's `workspace.run` raises `Fenced` for such a command: catch it, and carry on from a checkpoint with `forks.roll_back`. Its `TimeoutError` now has the output so far, and it takes `cwd`, `user`, `pass_env`, `share` and `share_net`. It keeps 16 MiB of each stream, so raise `output_limit` if you need more. It needs a `forklog` program of this release.
- In Python, a change's `patch` keeps bytes that are not UTF-8 as surrogates: write `patch_bytes` to a file or to `git apply`. `import_dir` takes `refresh_git_index`.
- The mount is git's `core.fsmonitor` in a repository that was imported with `--refresh-git-index`, so `git status` in a fork looks only at what changed, and saves nothing. The hook checks git's index against the files each time. It replaces one that trusted the index and gave wrong answers, and sets no variables. `--no-git-hook` turns it off. Names that start with `.forklog-git-hook` are reserved.
- Python has `exec`, `import_image`, `ttl`, `commit`, `du` and `delete_labelled`, and adapters for Harbor and Inspect. Replace `(workspace.path / name).write_text(...)` with `workspace.write_file(name, ...)`, which no link can lead onto the host.
- `merge --preset code` knows no build outputs by name. It takes each ignored directory, also one that is ignored as `DIR/*`, and a work tree's other ignored files, from one side. If both sides changed one, as by installing packages, the source's changes stay behind and are listed with the rule `exclude`. To bring the source's directory whole, merge again with `--take-source DIR/`. To get both sides' files, merge again without the preset.
- Under `merge --preset code`, a cache or output that git does not ignore can now conflict. Add it to `.gitignore`, or pass `--exclude`.
- `merge --preset code` keeps settings on their side of an include, keeps what a sparse checkout hides, and brings a `Cargo.lock` from a work tree inside a bare repository. The commands that record a merge in git now keep a file that was added with `git add -f`, and work while something is staged.
- Two git indexes with the same entries no longer conflict in any merge, and neither does a fork of a session that wrote nothing. Collection no longer decides whether a merge is a fast-forward. A rename conflicts however many earlier merges excluded it, and a merge whose ancestors would take too many searches is refused.
- A merge dates nothing in the year 2000. Ignored files keep their times, and a merge that brings a file that git does not track gives new times to the others that either side touched.
- A host that is draining takes no lease that was already on its way, a merge no longer slows with the number of earlier ones, and `--exclude` can leave out a directory that is too deep to merge.

## 0.2

### Upgrading from 0.1

The stored format becomes version 2, and there is no way back. Old and new nodes refuse each other, so upgrade in this order:

1. Stop every host with SIGTERM, which saves and releases its mounts. A host of 0.1 that is still running after step 2 can save nothing more.
2. Stop every server, and then start them with the new release. The first one migrates the store and takes over every shard. If it is killed, start it again. A server of 0.1 that is left running answers some calls with `invalid`, which clients do not retry.
3. Start the hosts with the new release.
4. Upgrade the clients. Those of 0.1 keep working, except that its command line cannot `export` files that were written since.

For a cluster on one machine, run `forklog cluster down` and then `forklog cluster up`.

### Changes

- A store that has lost its roster, or a shard's head or slots, is refused as damaged, where it used to open empty and have its packs collected.
- The start-up check refuses MinIO with several pools, and stores that deny deletes. It accepts SeaweedFS.
- Writes to the store carry a checksum, and a file of the store's keys is read again when it changes. `--store-virtual-hosted` is new.
- `HTTPS_PROXY` and `ALL_PROXY` no longer apply to the store: pass `--store-proxy`. An `s3://` URL beside `AWS_ENDPOINT_URL_S3` is refused: write the store's full URL.
- A server no longer shows its admin token to hosts. If a host may have kept one, rotate the signing key.
- A read of a shard that has nothing to write costs a GET, and no longer a PUT.
- A `fork`, a `merge` or a read of a bare `S` is now `held` if the holder of `S` is gone, where it used
  to go on without that holder's unsaved writes. To take what was last saved, write `S@saved`.
- Once a lease has lapsed, `sync` and `pause` end it and exit 3 with `fenced`, where they used to time
  out. The error's `position` is the last one saved.
- `forklog enter` runs a command with a mounted workspace at its fixed path: `/workspace`, or what `import --at` chose. The Python client has `workspace.run` and `workspace.command`.
- `forklog run` now does the same, in a mount namespace. Its command no longer sees the lease's own path, other leases or later mounts, and cannot add entries to `/` unless the machine has a `/workspace`. For an ordinary user, `sudo` and a nested `run` no longer work inside. Pass `--in-place` for the old view, and where no namespace can be made.
- Under `enter` and `run`, the mount is git's `core.fsmonitor`, so `git status` in a fork looks only at what changed. `--no-git-hook` turns that off.
- `forklog run` no longer passes on `FORKLOG_TOKEN_FILE`, the configuration file, or any `AWS_*` variable. To give a command one, name it in the command, as in `-- env AWS_REGION=eu-west-1 make`.
- A root host hears `syncfs` from Linux 6.1, and needs no `--allow-unheard-syncfs` there.
- `forklog cluster up` refuses to start where `syncfs` would save nothing, as for any user but root. Pass `--allow-unheard-syncfs` once; the cluster's directory remembers it.
- An import keeps owners: only the top directory's user and group become the workspace's. An export by root restores the others. To make every file the workspace owner's, as before, `chown -R` the directory first, or give tar `--owner=0 --group=0`.
- An import refuses a repository that leads outside its directory, such as a linked worktree or a `git clone --shared`. Import a plain clone. The links of worktrees inside the directory are rewritten.
- Tar import takes `tar -S` and `tar --acls`, and refuses data after the end-of-archive block. Tar export takes `owner` and `privileged`, counts what it leaves out, writes holes as GNU sparse members, and refuses a path over 8 KiB. Archives wait for their turn, where a fifth used to be `unavailable`.
- Inode numbers are below 2^53, and new ones fit in 32 bits, so npm's tar and 32-bit programs work. A file that was made in a mount of 0.1 may show another number than it did, but git's index stays valid. A merge that is no fast-forward gives new numbers to the files that it brings.
- Names whose hashes collide no longer vanish from listings. A position from `telldir` is now good only within its mount.
- Mounts enforce and inherit POSIX access control lists, including those that earlier imports stored, which may now deny or grant access. They also give birth times and support `RENAME_WHITEOUT`, so a mount can be an overlay's upper layer.
- `merge --preset code` no longer excludes build outputs by name. It brings them, dated so that builds redo them, and the target wins a conflict in an untracked one. To leave some out, add `--exclude`.
- `merge --preset code` now reports a conflict for an unfinished rebase or merge in the source, for reftables that both sides changed, for tracked binaries, and for files in `.git` that it has no rule for. `--keep-target` or `--take-source` settles all but the reftables. Stashes merge into one list, so `merged/SOURCE/stash` is gone.
- `merge --lines` leaves a conflict in git's own files, and in files that `.gitattributes` marks as binary.
- A hard link that one side of a merge made keeps its bytes when the other side edits the file, where it used to show the edit.
- A merge now stops when its caller disconnects or times out, where it used to run on. Give one of several hundred thousand files a longer `--timeout`.
- A merge may give new times to the target's own edits, so that `make` rebuilds what the source generated without them.
- A host of 0.1 cannot be upgraded in place: it refuses `SIGUSR2` and keeps running. Drain it with `--pause`, then restart it. Later upgrades are refused in the same way if they would end a mount, and `cluster restart --keep-mounts` fails with the reason.
- `fallocate` with `PUNCH_HOLE` or `ZERO_RANGE` now fails with `EOPNOTSUPP`, since beside a mapping it could leave a fork different from its mount. A program that needs the zeros must write them.
- Direct, refused and killed writes no longer make a mount differ from its fork, and neither busy mappings nor tiny overwrites hold up a save.
- A host whose `--cache-dir` cannot be used logs an error and caches in memory, where it used to exit.
- A healthy host no longer loses its leases after a change of leader. The sessions of a frozen host stay `held` 1.5 s longer, while it is asked directly.
- When the cluster chooses hosts, it groups siblings and prefers hosts that have the base. `--host any` asks for that, so a host named `any` must be renamed. A host takes at most `--capacity` sessions, by default one for each 8 MiB of memory, and shares its cache within its `--zone`.
- `diff -p` has binary files in it, and leaves out `.git` and ignored files, so that `git apply` takes it. The patch of a large file comes in several changes with the same path: join them in order.
- `resume`, `fork --resume` and `run` take `--fsync background`, under which a program's `fsync` starts a save and does not wait.
- Open files with no name and requests that wait now count against budgets, and a host that is short of file descriptors refuses new mounts.
- Nodes close idle and stalled connections (limits). A client of your own that keeps a connection idle for 90 s must be ready to open another.
- A server's `--work-memory-mib` (1,536 by default) bounds the memory of its merges, diffs, exports, imports, reads and checks together. They wait their turn beyond it, and one that needs more than half is refused.
- Sessions of one family no longer wait for each other, a `create` takes one commit, and a shard has no limit on the leases of its life. Deleting a base or moving its name now needs every shard that has used it.
- A server's memory no longer follows the size of a family or of a history. In a family of more than 1,024 sessions, the space that a trim, a merge or a forked session leaves comes back later unless you run `forklog gc`.
- A store or link that is asked for too much now slows things in proportion, where a large storm used to collapse. Hosts and imports work behind slow links.
- A host's cache leaves a tenth of its disk free. A resume on a disk that something else has filled is `unavailable`, not `internal`.
- There are metrics for queues, limits, dropped work, commits, checkpoints, collection and merges. The stand-in takes `--mb-per-second`, `--requests-per-second` and `--connections`, and `bench overload` uses them.

## 0.1

The first version: sessions that pause, resume, fork and merge on any S3 store with conditional
writes. It writes version 1 of the stored format.
