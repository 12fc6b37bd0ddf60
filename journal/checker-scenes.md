# What the checkers play, as of release 0.8

[testing.md](../docs/testing.md) says how to run each checker. This entry has their scenes and faults, and what each leaves out.

## On one machine

```sh
.venv/bin/python -m checker run --forklog target/release/forklog --out /tmp/run-1 --seed 1 --seconds 300
```

This starts a cluster of two servers and three hosts in `--out`, and breaks it while workers beside
each host use it. Two more hosts are there for the scenes that break their own: lapse and siblings. Then it wipes every
server and host, rereads every session, and prints the faults that struck and what it checked for
each promise. It exits 1 if a promise was broken or never exercised, and then keeps the cluster's
data and logs.

| where | faults, which overlap |
|---|---|
| each host | SIGKILL, SIGKILL with its disk wiped, SIGTERM, frozen for up to 10 s or for 90 s, upgraded in place, drained |
| one server, or all | the same, but for the last two |
| the store | errors of every kind at 3 to 25%, latency, corrupt replies, outages, SIGKILL, frozen; too little bandwidth, too few requests a second, too few connections |

A fault counts as struck only if the kernel showed the process stopped, gone or replaced, or the
store's own counters rose. A short spell of store errors can miss every request. The seed fixes each
worker's and each fault's random choices, but not how they interleave.

The run fails if a host misses a signal. Its log must show that it heard a SIGTERM within 10 s, and the
first SIGUSR2 of an upgrade within 30 s. Finishing may take longer, since that needs the servers and
the store.

A host counts as healthy unless it is stopped, drained, or frozen during the very call. A machine so
busy that a host gets no CPU for 8 s can therefore fail the run.

| flag | makes the run harder |
|---|---|
| `--family N` | The large family has `N` mounts, and not 16. |
| `--rest 0` | Races and commands follow each other with no pause. |
| `--up-arg=WORD` | `cluster up` gets this word too, such as `--shards=1`, `--express-log` or `--host-arg=--hear-syncfs-by-doorbell`. |
| `--overload` | The store's only fault is to be too slow, in each of the three ways, through the middle half of the run. Saves must go on in both of those quarters, and the last quarter must have at least a quarter as many as the first. |

## Partitions, outages and upgrades

```sh
.venv/bin/python -m checker run --outages --forklog target/release/forklog --out /tmp/run-2 --seconds 60
```

Some promises show only when a fault meets a call at the right moment, or lasts longer than a limit.
This run aims such faults, one at a time, while workers load the cluster as usual. It plays each scene
at least twice, which takes about two minutes. It also needs `ip`, `nft` and `slirp4netns`, and runs in a
network namespace of its own.

| scene | does | line in the summary |
|---|---|---|
| partition | Cuts off a shard's leader and a host together, from the store too, running or frozen. Takes over the host's lease, and is told `fenced`. Then asks the old leader for `sync`, `exec`, `put`, `get` and `renew`, and again after the healing. | fenced is final in a partition; fenced is final |
| outage | Kills every server, or kills or freezes the store, for 10 s. Meanwhile commands with a 7 s limit read cold data, save, and print more than a host buffers. Each must give its own result. | an outage is no time limit |
| | A `sleep` in that outage, and a loop of saves outside it, must still reach their limits. | a time limit returns |
| | One Python client holds 150 mounts with a term of 6 s. | an outage expires no client |
| | Fifty commands each print 400 KB and end before anybody can read it. | unread output survives |
| upgrade | Takes over sixteen leases while their host is upgraded over a slow store. Their mounts and daemons must be gone within 20 s, and the upgrade must succeed at its first try. | an upgrade hides no takeover; a takeover fails no upgrade |
| | Eight gits run without a break through six upgrades. | git is hooked |
| likeness | Spreads siblings over hosts, one of which has a network and less memory. All must see the same cores, memory and network: the defaults, or those that their parent was given. | siblings get the same limits |
| versions | Calls `get` while a program replaces the file, or overwrites it from its start. It may fail, but what it gives must be a state that the file had. | get is one version |

Every run, with or without `--outages`, holds all of its calls to *fenced is final*.

## Sealed sessions

```sh
.venv/bin/python -m checker run --sealed --forklog target/release/forklog --out /tmp/run-3 --seconds 120
```

A [sealed session](../docs/sealed.md) promises that nobody hears of a sync that a crash can undo. Here a program in the container takes
numbered steps, syncs each, and tells its number on one way out. The listener kills the host as soon as it hears. Another host then
takes the session over, and must have a prefix of the program's operations that includes every step that anyone heard of. The session,
or a fork of it, goes on from there. The run needs `ip` and `slirp4netns`, and has a network namespace of its own.

| | |
|---|---|
| ways out | short and long output, standard error, a terminal, `forklog exec`, an exit code, the commands in `show`, room for input, `get` of a short and a long file, the kind of `get`'s error, a service's log, the names of processes, a forwarded port, TCP, UDP. Also `exec --sync` and `sync`, with no sync call in the program |
| sync calls | `fsync` of a file or a directory, `fdatasync` and `syncfs`, at times beside another program that syncs without a break |
| first | Each way has one kill, while the store is 150 ms away. |
| shortages | A host's disk is filled as a step is heard of, and no outcome may be wrong. A container writes more than its memory, and another fills its quota. With `--seconds 0` the run ends there. |
| then | Hosts are killed, frozen or only taken over, and listeners go on listening to the old holder. Servers and the store meet the usual faults. |

| flag | |
|---|---|
| `--file-system NAME` | The sessions get this data path. Each container's `/proc/mounts` must show it. |
| `--plant-open-gate` | Opens the gate, and passes only if a loss shows on every way out. The fault exists only in a build with debug assertions. |

## Moves and roll-backs

```sh
.venv/bin/python -m checker run --moves --forklog target/release/forklog --out /tmp/run-4 --seconds 120
```

Fourteen trainers take turns in sealed workspaces that [move by themselves](../docs/spot-machines.md), with and without `sync` and `carry_on`.
Two hosts are drained, and then one is killed, one wiped and one frozen. For `--seconds` more, such blows come at random, beside the
usual faults of servers and the store. It takes `--file-system` too.

| line in the summary | checks |
|---|---|
| a move loses and repeats no turn | Each turn finds the steps and the `put` of exactly the turns that have returned. |
| a move drops nothing silently | A turn that returns still finds an earlier one's process, its file in `/dev/shm`, or its line in `/etc/hosts`. |
| a drain's notice fails no turn | While hosts have only been drained, a trainer that leaves no such thing meets no error. |
| carry_on outlasts a host's death | Nor does one with `carry_on`, while only hosts fail. |
| a roll-back gives its checkpoint; ends its lease, once | After each failure, and at random, a trainer rolls back to a recent checkpoint, in its own session or a new one, and repeats the key. |

## The soak

```sh
.venv/bin/python -m checker run --soak --forklog target/release/forklog --out /tmp/soak --seconds 3600
```

This is the same run, and also checks that what the nodes use levels off. A restart would hide a
leak, so the last host and the last server are only ever frozen or drained. Caches are small enough
to fill in a minute. Every 5 s it samples the measures below, and at the end it prints their level in
each quarter of the run.

A level is the median of the samples. The run fails if the last quarter's is more than 1.1 times the
second's plus the slack. A node that restarts has its memory and threads held to their earlier peak and
floor instead, so only the two lasting nodes can show a slow leak.

| of | measure | slack |
|---|---|---|
| each node | anonymous memory; threads | 16 MiB; 8 |
| each node | descriptors. Their level is the lowest sample, since idle connections come and go by the hundred. Their peak may also not pass twice that of the first half | 16 |
| each host | mounts; directories for mounts; cache on disk | 8; 8; 8 MiB |
| the bucket | bytes; objects other than [fences](../docs/format.md); sessions | 32 MiB; 200; 8 |
| the machine | loop devices that are attached and not mounted | 8 |

A run much under half an hour is still warming up in its second quarter.

## The workload

| scene | does |
|---|---|
| work | Resumes a shared session, often by takeover. Writes from 1 byte to 5 MiB, appends, truncates and stores through `mmap`. Makes, renames and deletes files, directories, symlinks and hard links. Sets modes, mtimes and xattrs. Saves in each way. Then pauses, or just walks away. |
| save in every way | Exports the saved head straight after each kind of save. Then forks, deletes the parent and reads the fork. |
| fork or read unsaved | Forks, exports or merges from a session whose holder has unsaved writes. |
| spawn unsaved | Spawns from a parent with unsaved writes, and twice more while it writes and saves. Each child's mount must show the parent's position, and keep its own writes. |
| cut often | Writes while another thread calls `fsync` without a break, and reads the positions that result. |
| append | The same, with 600 steps that mostly add a few bytes to one of six logs. |
| outstay | Takes over its own lease, and goes on writing and saving in the old mount. |
| look back, branch | Exports or forks the newest position or an old one. Every export is compared with a `cat`. |
| descend | Forks, writes and deletes the parent, for 25 generations. |
| storm | Forks and mounts up to 16 children under one key, repeats the key, and misuses it. |
| merge | Merges two forks, or two families, twice over, each time with racing copies of the call and into a twin of the target as well. Deletes the source and repeats the keys. |
| merge with a policy | Merges with `--exclude`, `--keep-target` and `--take-source`, and then again without. |
| merge races | Merges six children of a git repository into their parent at once. Two conflict with each other, and just one of those may apply. Each position must add exactly one child's files, and after the first must date every untracked file before every edited one. |
| name races | Three commits race for one name. Three more then race with a delete of the winner and a `create` from the name. |
| late copies | Over HTTP, creates, forks, deletes, takes over and moves a base's name. Then sends every request again, in a random order. The sessions, the name and the last lease must stay as they were. |
| trim, retire, collect, renew | `trim`, `delete`, `gc`, and the import of a new base, under everything else. |
| race | Eight processes work on the same pages of mapped files, and move on together through 512 pages in a second. They write, write with `O_DIRECT`, store, append, truncate, punch, change names, call `fsync`, and kill further processes that do the same. A fork must then have the names, bytes, modes and mtimes that the mount shows. Even if the mount died in the race, the fork must have every write that any `fsync` covered, and no position may have a write without the store before it. |
| commands | Edits a git repository through `forklog enter`: in a session, in its fork, and after a merge. Each `git status` is compared with one that uses no hook and no cache, and the hook must vouch for a file that nothing touches. [git-twin.md](checker-scenes.md#comparing-git-with-plain-git) has a far harder comparison. |
| siblings | Six forks on one host each write to `/tmp`, `/var/tmp`, `/dev/shm` and `~/.cache` and serve on one port, and must find only their own files, server and processes. Then they run commands with known results, through `enter` and through Python, while they are paused or taken over and their host is drained, killed, stopped, frozen or upgraded. A command must give its own exit code and output, or be `fenced` because its lease ended, or `unavailable` because its host was frozen. |
| large family | Keeps the children of one parent mounted wherever `--host any` puts them, writes in them, and tries without pause to resume them with no takeover. |
| lapse | Freezes or kills a host that has unsaved writes. Forks, spawns, merges and reads its session, bare and as `S@saved`, and ends the lease with `sync`, `pause` or `get`. A bare fork, merge, commit or read must still be `held` after that. |
| bases | Makes each base from the data of another: by `commit` of unsaved `put`s, by an import of much the same files, or as an image with the same lower layers. An image is imported, or pulled by three callers at once from a registry whose tag moves and which breaks off a fifth of its blobs. Deletes the source, during the import or after it, and collects. Reads the new base then, through a later mount, and in the audit. |
| remote | Runs commands by `exec`, gives up on each try after a second, and repeats its key, also once it has ended. Each appends its key to a file, which shows how often it ran. Streams 1.5 MB through `cat`, repeats a `put` after a later one, saves, and then pauses or takes over under more commands. Deletes and collects the `--image` of a container that is starting or running. |
| time limits | Runs a command that never ends, with a daemon that notes the time. It must be `timed_out` no sooner than its limit plus its `waited_seconds`, live at most 10 s longer, leave no process, and say the same when its key is repeated. Beside it, single saves with a limit of 6 s must succeed, unless the store makes requests wait in line. |
| lifetimes | Renews mounts that have a 2 s term, and then writes until they refuse. Deletes forks by a label that one only inherits, without `--force` and with it. |
| teams | Two new namespaces use the same keys, names and data, and one tries the other's ids. The other's base is deleted and collected. |

Each call goes through the command line, `Client` or `AsyncClient` at random, and its repeats go
the same way.

Every write fills its range with bytes made from its own tag and their offset. Whoever reads a
workspace verifies each byte and records the tags, so the check can replay the writer's steps and
find which prefix of them was seen.

The records are `records/*.jsonl`, one event to a line. `checker/record.py` describes the events.

## What it does not check

| about | not checked |
|---|---|
| mounts | `--fsync background`, locks, owners, quotas, special files, names that are not UTF-8 |
| merges | the results of `--lines` and `--preset`, criss-cross ancestors, hard links made since the ancestor, a policy for a path whose directory was removed, a target that is being written, the `kind` of a conflict |
| commands | `run`, the time limits of `enter`, `--share`, `--private`, what `ls`, `diff`, `log` and `du` print, `--wait`, read-only and family tokens, `--capacity` |
| pulls | TLS, passwords, rate limits, several platforms |
| containers | what one can reach, `exec/kill`, runtimes other than runc. [exec-twin.md](checker-scenes.md#exec-against-dockers-defaults) covers what a command finds in one |
| time | how long anything takes |

[promises.md](../docs/promises.md) names the tests for those that are promises.

## Comparing git with plain git

`checker/git_twin` runs the same random commands in a workspace and in a twin directory on the
machine's own file system. Every command must print the same, warnings included, and exit alike. It
knows the git hook only from outside, and shares no code with the crates.

```sh
.venv/bin/python -m checker.git_twin --forklog target/release/forklog \
    --git /usr/bin/git --git /opt/forklog-git/bin/git --seeds 2000 --jobs 24
```

It needs the `.venv` that `scripts/test` makes. Seeds take the gits in turn. Give it one from 2.32 to
2.42.0, which have a fault of their own under any hook, and the newest. Each git must be where a
[sandbox](../docs/commands.md) and the user `nobody` can see it. `.ci/run` uses the system's git, and also
installs conda-forge's if `micromamba` is on the `PATH`.

| flag | |
|---|---|
| `--first N --seeds 1` | plays one seed again. Give only the git that it had |
| `--jobs N` | seeds at once. Each job has a cluster of its own, and waits about half of the time |
| `--episodes N` | forks, merges and crashes in each seed |
| `--out DIR` | gets each failed seed's commands as a script, followed by the difference |
| `--break-hook` | drops one path from each of the hook's answers. The run then passes only if most seeds differ |

With 44 jobs and a debug build, 2,000 seeds took 10 minutes on a busy machine of 32 cores.

### What a seed does

It makes a repository, imports it with `--refresh-git-index`, and runs about 80 commands. Some
repositories use SHA-256 or have a submodule. Under root, a quarter of the seeds run as `nobody`.

| kind | steps |
|---|---|
| edits | writes, renames, links, modes, times and changes of type; edits that keep the size in the same second, or keep the mtime; stores through `mmap`; ignore rules in every place that git reads |
| git | `status`, `diff`, `add`, `commit`, `checkout`, `reset`, `stash`, `merge`, `rebase`, `clean` and more; what pre-commit does; hooks and editors that change files in mid-command |
| the index | written by dulwich, GitPython and pygit2; copied, restored, and swapped while git runs; assume-unchanged, skip-worktree and unmerged entries; sparse and split |
| settings | by `-c`, in the repository, in the home and in nested includes; `env -i`; the untracked cache turned on by hand |
| other trees | copied git directories, clones, worktrees, `--work-tree`, mounts inside the tree, closed directories, other namespaces |
| forklog | forks of the head and of old positions, takeovers, killed and upgraded hosts, `--no-git-hook` and `--in-place`. A strict merge of unrelated changes must have no conflict, and one of two changed indexes must have exactly that conflict |
| at the end | every file is compared. Then the session is exported, or forked at a save that fell in the midst of commands |

A run fails if git's own trace shows that the hook spared it files, or directories, in no more than a
quarter of the traced statuses. Many steps rightly get plain git.

### What it leaves out

Plain git must agree with itself however long a command takes, so these are not compared:

- a stale `stat` that only plumbing shows, where nothing but the ctime has changed
- an edit that lands while one git process is looking at the files
- a same-second edit that keeps the size, if git next writes the index under another owner or work tree
- a file replaced in the same second by one of its size, once `core.checkStat=minimal` is turned on
- whether a merge brings a change of time alone
- a `.gitattributes` that is malformed or a link, of which git warns only if it has to read a file
- a split or sparse index that a library rewrites

## `exec` against Docker's defaults

Tasks and their rewards are made under Docker, so a command must do the same under `forklog exec`.
`checker/exec_twin/` runs each command on both sides and compares its stdout, its stderr and its
outcome. At the end of a seed it pauses the lease, and compares every saved path with the plain
container's: kind, mode, owner, links, xattrs and bytes.

```sh
.venv/bin/python -m checker.exec_twin --forklog target/debug/forklog --runtime runc --runtime /opt/forklog-runc/bin/runc
```

Run it as root, after `scripts/test` has made the `.venv` and a Debian root file system. The reference needs `catatonit` as its init. It exits 1 on any
difference, and prints the seed and the command.

| flag | |
|---|---|
| `--seeds N`, `--first N` | Any four seeds in a row cover the whole catalogue. A seed fixes the commands, their order, the image's settings, and whether each goes through the command line or Python. |
| `--generated N` | Made-up commands in each seed. The default is 50. |
| `--runtime PROGRAM` | A runc for both sides. Every seed is played with each one given. |
| `--only TEXT` | Runs just the commands whose name has this. |
| `--plant-fault` | Gives forklog a runtime that halves `/dev/shm` and drops a capability, and passes only if both show. |
| `--create-arg=WORD` | `create` gets this word too, such as `--sealed`. |

To run it on cgroup v2 from a machine that has v1, put [`scripts/on-kernel KERNEL.deb`](../docs/testing.md#longer-checks) in front.

### The reference

No Docker engine is needed. `docker_spec.py` has the configuration that
`docker run --init --network none --cpus 2 --memory 256m --pids-limit 300` gives a runtime, taken from
[moby](https://github.com/moby/moby)'s source. `plain.py` then does what `docker exec` does: it starts the command
detached, waits for it, gives its streams 2 s more, and reads a failed start's exit code from the
runtime's message.

It departs from Docker in these ways. The root is a copy and not an overlay. The seccomp profile lists
the calls that Docker refuses, where Docker's lists those that it allows. There is no AppArmor profile and no
time namespace, and the container's own name resolves, as it does on Docker's default network.

### The commands

| topic | covers |
|---|---|
| output | verifiers that log through `tee`, children that print after their parent's exit, 40 MB, every byte, input that is unread, half read or closed |
| signals | deaths by signal, exit codes that look like forklog's, sessions and groups, `pkill`, `kill -1`, orphans |
| starts | missing, damaged and forbidden programs, bad interpreters, users and directories, and commands that print a runtime's messages |
| users | names, numbers and groups, capabilities, `sudo`, set-id programs, variables, the host's name |
| the machine | cgroup files, mounts and their options, masks, devices, sysctls, system calls that libraries probe |
| exhaustion | memory, processes and `/dev/shm` |
| tools | git, dpkg and tar |
| generated | pipelines of sizes around each buffer's, file changes and endings, under random users, directories, variables and input |

The image's `ENV`, `WORKDIR` and `USER` take five forms, one of which names a directory that is missing. On
the command line each key is repeated, and must give the same outcome.

### What may differ

Only what [containers.md](../docs/containers.md) lists. `differences.py` has, for each such command, the result that
forklog must give instead and the manual's words for it. A test fails if those words leave the manual.

File times, git's index, the wording of a failed start and the paths that Docker does not commit are not
compared.

## The simulation

```sh
cargo run -p forklog-sim -- --count 10000             # seeds 0 to 9,999, on every core
RUST_LOG=debug cargo run -p forklog-sim -- --seed 42  # every request, answer and fault of one seed
```

Real servers, collectors, merges, hosts, caches and workspaces run on one thread under a simulated clock. Only the store, the network and the kernel are replaced. A seed takes about half a second of CPU and replays exactly, on the same commit.

A seed picks one to three servers and shards, two or three hosts, and a cache size. For 20 to 60 simulated seconds, three to six trainers then share one pool of sessions. They import, move a name, create, resume, take over, write, sync, pause, fork at old positions, spawn, merge, commit, trim, delete (by force too), let mounts expire, collect and repeat old keys. One seed in ten has no faults. The rest have these, overlapping:

| where | faults |
|---|---|
| servers and hosts | SIGKILL, SIGTERM, frozen for up to 100 s, clock jumps of days, shards added |
| network | partitions (partial and one-way too), a server and a host cut off together, lost calls, lost answers, calls that arrive a minute late or again after their answer, a node behind a narrow link |
| store | 500 and 503, failed listings, no answer, a write applied and then an error, a write or delete that lands up to two minutes after its timeout, a 409 that leaves no object, half-done batch deletes, damaged replies, outages, one node cut off, a narrow link |

Then the faults stop, every node restarts with empty caches, and the run is audited. The checker knows only what clients sent and were told.

| promise | what must hold |
|---|---|
| saved writes survive | Every position read is a state that its writer really had, no older than what it had been told was saved by then. |
| one linear history | Each lease starts at or after all that earlier leases saved. No epoch is granted twice. |
| `fenced` is final | A caller who reaches every server keeps using recent leases. No call succeeds that began after a `fenced`, a later lease or a delete. |
| no write is skipped | After a lease is lost, a fork of the bare session is refused or has every finished write, until the session is resumed. |
| forks never change | A position shows the same bytes every time, in its session and in its forks. The audit forks and reads every retained position that any answer named. |
| merges | Racing and repeated merges match a plain three-way merge, conflicts included. A repeated key gives the first answer. |
| refusals are final | No session is deleted, and no merge applied, by a late copy of a call that was refused. |
| bases | No base is deleted under a session. A `create` gets the base that its name has, also in a race with `gc`, a delete or a move. |
| nothing stale | No answer shows less than one that ended before it was asked for. |
| nothing live is collected | `check` finds no problem, and every session is read from cold caches. |
| nothing leaks | After every session and base is deleted and collected, no pack of theirs is left. |
| errors and recovery | No task panics, no call is `corrupt` or `internal`, no file operation fails under a current lease, and every call ends once the faults do. |

Every tenth seed also runs an overload with no other fault. The store, or one of up to six hosts, gets a link of 0.2 to 4 MB/s, and 48 sessions read while 12 write. They must finish within 1.5 times the link's own time, and the store may send at most 1.5 times the distinct bytes. A bystander's saves must each take under a second, and 5 s after the link widens, cold reads must be quick again.

Not simulated: FUSE and `mmap`, the disk cache, HTTP and TLS, tokens, and races between threads. Files in the simulation are in one directory.

Code that runs in it must take time from `tokio::time` and `Env::now`, take chance from `Env::random`, use `select!` only with `biased`, start no threads, and never iterate over a `HashMap`. The seed also decides what `Env::real` draws, and so a client's keys. `a_seed_replays_exactly` and `a_seed_replays_the_clients_own_keys` compare a hash of every message and its time, and fail when one of these rules is broken.

`crates/testbed/sim/tests/failover.rs` and `log.rs` use the same world for directed tests: each way to lose a server, duelling leaders, fairness and overload. Their time limits are in simulated time, so they do not depend on the machine.

## Merges against git

```sh
.venv/bin/python -m checker.merge_twin --forklog target/debug/forklog --seeds 40
```

In each seed two sides work with real git and merge with `--preset code`, three times over. They commit, move and delete branches, stash, prune, stop in mid-rebase, and use work trees, a submodule, a clone and a bare repository. Each merge has random exclusions and policies. After it `git fsck` must pass, each checkout must be one side's, and every commit that both sides could reach, or that either made and kept, must have a name. No side prunes while it holds an automatic stash, since git then breaks its own repository.

## The laws of merges

```sh
FORKLOG_MERGE_SEEDS=3000 cargo test -p forklog-merge --test merges laws
```

Each seed is a story of two or three sessions of an image in memory, with many moves, links and repositories in scratch directories. After each merge with `--preset code`, every [zone](../docs/merging.md#zones) must be one side's, what is listed as left behind must have stayed, and no file may be under neither name. A repeat must change nothing, and a merge back must undo none of the source's work. A failing seed prints its story.

## The comparison with git

```sh
.venv/bin/python -m checker.build_twin --forklog target/debug/forklog --seeds 500
```

Each seed is a history of edits, builds, reverts, forks and merges with `--preset code`, in a tiny
project for `make`, `ninja`, `cargo` or `tsc -b`. Git ignores, tracks or does not know its generated
files. A build follows each merge, in a fork. If that build is stale, the history is played again in
plain directories with `git merge`, and the seed fails unless git's is stale too. It also fails if a
merge mixed two sides' ignored files. `--tsc` names the compiler if it is not on the `PATH`.

## Coding tools

`sudo scripts/same-as-local` runs each tool below in a session, in its fork on a second host, and after a resume on a third. All give the same output as on ext4.

| Tool | What is checked |
|---|---|
| git | `clone`, `gc`, `worktree`, `merge` and `fsck` |
| cargo, make, ninja | Nothing is rebuilt after a move, and an edit rebuilds only what depends on it. |
| pip, uv, npm, pnpm | Installed packages load and can be changed. uv and pnpm link them from a store in the workspace. |
| vim, `sed -i`, `mv` | Saving by rename keeps the mode, and leaves open files and other links as they were. |
| `rsync -aHX` | Copies in and out are exact. |
| bubblewrap | Another user builds and commits under `--owner`, and after `import --refresh-git-index --owner` git rehashes nothing. |

Tools that record absolute paths need the workspace at its [fixed path](../docs/commands.md).
