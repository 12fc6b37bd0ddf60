# Journal

One entry for each design decision: the problem, the options with their numbers, what failed, and
the bugs that checks found. Entries describe the code as it was when they were written;
[docs/](../docs) describes it as it is. Commit `41cd7a3`, the *baseline commit*, is the first working version.

[bugs/](bugs) has one entry for each bug that was found in `9e01e68` or in a fix of it: who found it, how it showed,
its cause, its fix, what failed on the way, its test and its cost. [cost-of-the-fixes](cost-of-the-fixes.md) times them together, and [cost-of-0.6](cost-of-0.6.md), [cost-of-0.7](cost-of-0.7.md) and [cost-of-0.8](cost-of-0.8.md) do so for those releases, and [cost-of-0.9](cost-of-0.9.md) for this one.
[documents-against-the-product](documents-against-the-product.md) says what became of each contradiction in that release's manual, and [changes-until-0.7](changes-until-0.7.md) lists every change of the earlier releases, as [changes-of-0.8](changes-of-0.8.md) does for that one.

## The log and its servers

- [one-budget-for-tails](one-budget-for-tails.md): charging all of a server's shards to one budget of memory
- [saturated-servers](saturated-servers.md): keeping commits ahead of requests, and giving a shard away
- [flow-control-rules](flow-control-rules.md): every bound and queue, as of release 0.8
- [coming-back-under-load](coming-back-under-load.md): why 3,000 hosts kept their servers down, and what each cure gained
- [bad-day](bad-day.md): seven faults under 120,000 simulated sessions, and the goals that they miss
- [servers-cpu](servers-cpu.md): what a call costs a server, and what each change saves
- [busy-servers](busy-servers.md): floods, mass takeovers, and one slow server
- [shorter-takeover](shorter-takeover.md): halving a new leader's trips to the store
- [one-release-at-a-time](one-release-at-a-time.md): refusing earlier nodes, and the drained restart
- [log-on-the-store](log-on-the-store.md): group commits as create-only objects, and what a slot holds
- [fencing-servers](fencing-servers.md): stopping an old leader although slots are deleted, and the model that checks it
- [leadership](leadership.md): who leads which shard, and why two servers do not duel
- [reads-without-writes](reads-without-writes.md): proving leadership with a GET, and the variants that serve stale reads
- [pipelined-slots](pipelined-slots.md): several slots in flight, which is safe and gains too little
- [damaged-and-unsafe-stores](damaged-and-unsafe-stores.md): telling a lost log from a new cluster, the start-up check, and checksums
- [upgrading-the-format](upgrading-the-format.md): raising the stored format under old servers and hosts
- [checkpoints](checkpoints.md): starting a new leader quickly at any size
- [work-budget](work-budget.md): one budget for jobs that learn their size as they go, and callers that stall
- [segments](segments.md): file bytes outside the shard's map, and checkpoints that cost what changed
- [session-locks](session-locks.md): locking one session, and checking reads when they are staged
- [server-memory](server-memory.md): why a server's memory rose in steady churn, and the allocator's settings
- [calls-that-were-serial](calls-that-were-serial.md): every call timed once, a `check` that overlaps its reads, and a lock that could go

## Sessions

- [one-rule-for-the-queue](one-rule-for-the-queue.md): who may go next, and which deadlocks can be seen
- [moves-decided-by-the-cluster](moves-decided-by-the-cluster.md): a move as a pause that the host may refuse
- [sharing-a-cluster](sharing-a-cluster.md): quotas and a queue that no one process counts
- [how-sessions-start](how-sessions-start.md): recorded variables and services, with no secret
- [carrying-on](carrying-on.md): sessions that move between turns, and what a drain's notice is
- [rolling-back](rolling-back.md): a roll-back as one commit that hands its place on
- [why-leases-end](why-leases-end.md): recording each ending's cause
- [forking-processes](forking-processes.md): a CRIU prototype, and why it was not built
- [fencing-hosts](fencing-hosts.md): epochs, heartbeats, and a host that dies during a resume
- [one-rule-for-a-lapse](one-rule-for-a-lapse.md): one failure detector with no I/O, and what no false verdict costs
- [forks-of-a-lease](forks-of-a-lease.md): a fork that names the lease whose writes it needs
- [heartbeats](heartbeats.md): why a healthy host lost its leases, relayed heartbeats, and cells
- [compaction-and-the-tail](compaction-and-the-tail.md): a resume that costs the same at any depth
- [late-and-repeated-calls](late-and-repeated-calls.md): what each call does if it arrives late or twice
- [loosened-tests](loosened-tests.md): the checks that were loosened after they failed, and what became of each
- [limits-of-leases](limits-of-leases.md): the admitted limits of leases and saves, and which can be lifted
- [keys](keys.md): making a repeated call act once
- [garbage-collection](garbage-collection.md): freeing space with no clock and no grace period
- [collecting-by-session](collecting-by-session.md): passes that cost what changed, in a family of a million
- [mirrors](mirrors.md): creating a family with one commit in one shard, how that lost data, and the repair
- [namespaces](namespaces.md): keeping teams apart by the numbers of their families
- [lifetimes-and-commits](lifetimes-and-commits.md): mounts that expire, bases made of sessions, and counting shared bytes
- [fenced-is-final](fenced-is-final.md): confirming a lease beside the host's work, the mark on a session, and what counts as an outage
- [losing-a-host](losing-a-host.md): early lapses, calls passed on by another server, and how fixed timeouts made an overload worse
- [rotating-uploads](rotating-uploads.md): collecting a mounted session's garbage with no new stored format
- [session-limits](session-limits.md): where a session's default limits come from, and keeping older servers away from them

## Fork storms

- [rollouts-on-separate-machines](rollouts-on-separate-machines.md): the rollout on 16 hosts, where one machine's figures did not hold
- [three-regressions](three-regressions.md): two errors of the benchmark, and why a cold overlay is late
- [container-starts](container-starts.md): what a container's start costs, and each change's gain
- [storm](storm.md): the storm from fork to ready, and what made it faster
- [full-size-step](full-size-step.md): where the time goes with 3,000 real hosts and 120,000 containers
- [storm-admission](storm-admission.md): why a storm queues in the server and not in the network
- [figures-of-3345043](figures-of-3345043.md): every figure of that release
- [earlier-figures](earlier-figures.md): every figure of `06c1d01`, with spare mounts and the first git hook
- [placement](placement.md): siblings in groups of eight, beside their parent's data or their base
- [warm-kernel-caches](warm-kernel-caches.md): crawls and spare mounts, since removed
- [host-cache](host-cache.md): fetching each block from the store once for all hosts
- [sharing-a-full-link](sharing-a-full-link.md): fair reads, a store that throttles, and slow connections
- [overload](overload.md): the collapse on 240 hosts, flow control, and six rules for its limit
- [read-ahead](read-ahead.md): guessing the next reads, with a bound on the waste
- [forks-in-one-slot](forks-in-one-slot.md): a fork in its parent's slot, mounts made during the commit, and what limits 80,000 resumes
- [working-sets](working-sets.md): a cold host fetches what the parent read first, and the rest of the base later
- [whole-packs](whole-packs.md): getting more from a store that refuses requests
- [rollout-benchmark](rollout-benchmark.md): the step as a lab runs it, with its rival as the model
- [figures-on-separate-machines](figures-on-separate-machines.md): the storm, the rollout and 80,000 resumes, each beside its roofline

## Stored files

- [tree-format](tree-format.md): one Merkle map keyed by inode, in packs
- [inode-numbers](inode-numbers.md): an id for merges, and a small number for programs
- [readdir-cookies](readdir-cookies.md): listing names whose hashes collide, with offsets of 31 bits
- [acls-and-birth-times](acls-and-birth-times.md): enforcing access control lists, and what they and birth times cost
- [git-index-refresh](git-index-refresh.md): keeping git's index valid across an import
- [git-files](git-files.md): one reader of git's index and settings, and why it is not `gix-index`
- [imports-and-archives](imports-and-archives.md): owners, repositories that lead outside, sparse members, and deep directories
- [images-and-sharing](images-and-sharing.md): layers as lists in the tree, and finding a stored tree by a sample
- [diffs-and-patches](diffs-and-patches.md): a diff that is linear across its pages, and a patch that git applies
- [looking-without-a-mount](looking-without-a-mount.md): who reads the tree for `ls`, `cat`, `diff`, `export` and `check`
- [images-as-others-read-them](images-as-others-read-them.md): layers in umoci's order, probing shared packs, and checking a host's copy
- [pulling-images](pulling-images.md): one server pulls, the image's id is the key, and two traps in the client library

## Mounts and saving

- [overlay-unmarked-calls](overlay-unmarked-calls.md): hearing the sync calls and direct transfers that leave no mark on an overlay's disk
- [overlay-conditions](overlay-conditions.md): why the overlay is not the default
- [overlay-speed](overlay-speed.md): an overlay's time to ready, and the rollout's cases on both file systems
- [shared-lower](shared-lower.md): one lazy mount of an image for all of a host's leases
- [overlay-data-path](overlay-data-path.md): two prototypes that match overlayfs, and what a kill does to one
- [overlay-layers](overlay-layers.md): an overlay's shared lower, pins, xattrs, git's hook and the first storm
- [overlay-cuts](overlay-cuts.md): an overlay's cuts, gate and disk
- [reading-an-upper](reading-an-upper.md): finding an overlay's changes, and what each way costs
- [kind-of-mount](kind-of-mount.md): one write-through FUSE mount for each lease
- [fuse-assumptions](fuse-assumptions.md): what the mount assumes of the kernel, and where that was wrong
- [fuse-latency](fuse-latency.md): cutting the cost of a round trip to the host
- [one-thread-for-each-mount](one-thread-for-each-mount.md): serving a mount from one thread, doing no work ahead, and what a walker loses
- [shared-pages](shared-pages.md): overlays, passthrough and recycled mounts, which share pages between siblings and break promises
- [tool-speed](tool-speed.md): coding tools beside ext4, many mounts, and fairness
- [syncfs](syncfs.md): making `syncfs` reach the host
- [fixed-path](fixed-path.md): one path for every lease, and a namespace that is quick to make
- [lease-sandbox](lease-sandbox.md): keeping siblings apart, and telling a preemption from a failure
- [streams](streams.md): bytes as streams that resume by offset
- [cost-of-a-turn](cost-of-a-turn.md): where the time of `exec --sync` goes
- [remote-commands](remote-commands.md): `exec` as calls with offsets, and a shim for each lease
- [git-hook](git-hook.md): telling git what changed, and the habits of git's that made that wrong
- [git-hook](git-hook.md): why the hook checks git's index against the tree, after a journal of changes gave wrong answers
- [cuts-and-records](cuts-and-records.md): turning a live mount into records
- [stores-and-cuts](stores-and-cuts.md): keeping stores to mapped pages in order with other changes
- [edges-of-holes](edges-of-holes.md): a hole punched while its page is written back, and the watch that we later removed
- [one-path-for-file-data](one-path-for-file-data.md): why a fork equals its mount beside mappings, direct writes, holes and kills
- [background-fsync](background-fsync.md): an `fsync` that starts a save and does not wait for it
- [flushes-that-miss-nothing](flushes-that-miss-nothing.md): a full queue, a remount, and hosts in containers
- [hearing-every-open](hearing-every-open.md): what a round trip for each `open` mended, and what it costs
- [upgrades-that-keep-mounts](upgrades-that-keep-mounts.md): the last cut before an `exec`, and finding out first that one would fail
- [saving-and-upload-ahead](saving-and-upload-ahead.md): three sizes of save, and uploading before the sync
- [saving-rewrites](saving-rewrites.md): saving a rewritten file in one commit, by pointing into the old one
- [memory-budget](memory-budget.md): bounding unsaved changes, fairly
- [cost-of-a-request](cost-of-a-request.md): each step's requests, why the kernel makes them, and what made them cheaper
- [idle-hosts](idle-hosts.md): following the caller at idle priority, and why FUSE over io_uring was built and not kept
- [other-data-paths](other-data-paths.md): a local upper, passthrough, direct I/O, pinning and shared subtrees, and why each lost
- [dropping-behind-scans](dropping-behind-scans.md): giving pages back behind a search, which gained nothing

## Commands

- [large-saves-on-an-overlay](large-saves-on-an-overlay.md): a lost score in place of a wrong one
- [a-containers-sync](a-containers-sync.md): why `sync(2)` still reaches every mount
- [containers-commons](containers-commons.md): one cgroup that keeps containers from what their host needs
- [an-outage-needs-evidence](an-outage-needs-evidence.md): what a client may count as an outage
- [narrow-links](narrow-links.md): keeping a host from filling its own link, and the cases that are left
- [output-gates](output-gates.md): why a sealed `fsync` returns at once, what holds outputs back, and `exec --sync`
- [one-rule-for-time-limits](one-rule-for-time-limits.md): the wall clock less stalls, and why no exact rule exists
- [whose-doing-an-end-was](whose-doing-an-end-was.md): the host records who ended a service, and a session its process 1
- [silence-and-errors](silence-and-errors.md): telling an outage from a full link and from lone errors
- [control-runs](control-runs.md): scoring an agent that breaks its verifier
- [where-time-goes](where-time-goes.md): what each outcome says of its time
- [forwarding-ports](forwarding-ports.md): TCP from a trainer to a container
- [building-dockerfiles](building-dockerfiles.md): builds as sessions and commands, and their cache
- [price-of-waiting](price-of-waiting.md): charging a fixed price for waits, in place of guessing at outages
- [init](init.md): one small program starts every command
- [outcomes](outcomes.md): whose doing an outcome was, and a clock that stops in an outage
- [docker-defaults](docker-defaults.md): Docker's container, a packet filter behind the routes, and sweeping cgroups
- [read-only-machine](read-only-machine.md): why a sandbox shares nothing unless asked, and where its layers are kept
- [put-and-get](put-and-get.md): one version for `get`, `tar`'s rules for `put`, and the diff after a roll back
- [starting-commands](starting-commands.md): what a container, a sandbox and a command cost to start
- [commands-at-scale](commands-at-scale.md): what confirming each command costs, and thousands of them in one Python process

## Merging

- [merges-that-cannot-tell](merges-that-cannot-tell.md): refusing what looks like a loss, without refusing ordinary work
- [merges-at-second-hand](merges-at-second-hand.md): what a merge left behind, when an earlier state of its source pulls
- [merge-zones](merge-zones.md): taking each zone whole from one side, and testing merges by laws
- [merging-many](merging-many.md): several sources in one commit
- [merge-rules](merge-rules.md): rules about paths, on a tree of inodes
- [merge-ancestors](merge-ancestors.md): finding common ancestors, deleted ones too
- [merge-round-trips](merge-round-trips.md): a merge in four round trips to the store
- [bounded-merges](bounded-merges.md): merges within a byte budget, and plans that follow their target
- [merge-times](merge-times.md): file times after a merge, so that builds stay right (outdated)
- [merge-dates-by-index](merge-dates-by-index.md): dating a file that may be an input or an output (outdated)
- [merge-without-guessing](merge-without-guessing.md): dates and ignored files from what git says, and what stays behind (outdated)
- [merging-git](merging-git.md): a rule for each file in a git directory
- [merge-one-side](merge-one-side.md): a merge leaves what git's would, and the comparison with real builds
- [merges-in-a-row](merges-in-a-row.md): merges in a row share their times and their commits

## Interfaces

- [a-sandboxs-life](a-sandboxs-life.md): an E2B sandbox as one state machine, changed by compare-and-set
- [what-a-workspace-remembers](what-a-workspace-remembers.md): keys and checkpoints across Python's moves
- [swe-rex-and-its-first-prompt](swe-rex-and-its-first-prompt.md): an error of SWE-ReX's that is its own
- [timeouts-through-e2b](timeouts-through-e2b.md): which failures the SDK's own timer takes for timeouts, and which no front can prevent
- [a-newcomers-trial](a-newcomers-trial.md): where a reader of the manual alone got stuck
- [profiles-of-calls](profiles-of-calls.md): where the time of each call that misses its goal goes
- [e2b-front](e2b-front.md): serving E2B's API with no state, and what its SDK's timers cost
- [pauses-imports-and-exports](pauses-imports-and-exports.md): the calls that were furthest from their rooflines
- [shortening-the-manual](shortening-the-manual.md): what was cut, and where it went; [corner-cases/](corner-cases) has the details
- [error-codes](error-codes.md): no branching on an error's text, and why messages have no named fields
- [search-in-trials](search-in-trials.md): checkpoints and forks inside Harbor and Inspect
- [calls-and-tokens](calls-and-tokens.md): one type for each call; tokens and TLS
- [timeouts](timeouts.md): what `--timeout` bounds
- [python-sdk](python-sdk.md): blocking and asyncio clients, written once
- [trainers-elsewhere](trainers-elsewhere.md): `exec` and renewals in Python, and the adapters for Harbor and Inspect
- [security-review](security-review.md): what a client's token could reach, and the fixes
- [rate-limits](rate-limits.md): a rate for each token
- [running-under-systemd](running-under-systemd.md): what running the units found

## Testing

- [a-record-at-the-limits](a-record-at-the-limits.md): 2.8 million checked calls on 19 machines, and what gave first
- [second-reading-of-0.9](second-reading-of-0.9.md): changed tests, and the arguments for leaving a bug as it is
- [entries-that-did-not-repeat](entries-that-did-not-repeat.md): known issues that an attempt could not show
- [checking-0.8-last](checking-0.8-last.md): the last record of clients' calls under faults
- [regression-scripts-on-0.8](regression-scripts-on-0.8.md): 523 scripts of earlier releases, and why six stopped
- [testing-the-gate](testing-the-gate.md): an hour's search for an ungated way out, a faked stall or an overlay's wrong byte
- [upgrading-to-0.8](upgrading-to-0.8.md): stores of all seven releases, a loaded upgrade, and the code for old programs that went
- [checker-scenes](checker-scenes.md): what the checkers play
- [figures-until-0.7](figures-until-0.7.md): the earlier releases' figures, with their methods
- [parallel-tests](parallel-tests.md): one build, and steps side by side
- [sharing-cores-among-tests](sharing-cores-among-tests.md): a shorter CI, and the expected failures that passed either way
- [unmerged-work](unmerged-work.md): a larger 0.6 that never passed CI, and what it had learnt
- [simulation](simulation.md): the real logic under seeded faults, and what it found
- [git-twin](git-twin.md): plain git in a twin directory as the reference, and keeping its own races out
- [history-checker](history-checker.md): real processes and mounts under faults, and what that found
- [soak](soak.md): the rule for levelling off, and what an hour found
- [flaky-tests](flaky-tests.md): hunting tests that fail by chance, and the race that it found
- [late-review](late-review.md): a second reading of readers, forks, S3 and the collector
- [leads-from-testing-operators-tools](leads-from-testing-operators-tools.md): how each untried lead ended
- [leads-not-yet-followed](leads-not-yet-followed.md): what was seen once, or only read
- [stand-in](stand-in.md): an S3 service that is as slow as asked, and fails as real ones do
- [local-cluster](local-cluster.md): many clusters of real processes on one machine
- [checking-around-the-history](checking-around-the-history.md): why a million checked calls missed wrong results, the Docker reference, and partitions on one machine
- [checking-races-between-calls](checking-races-between-calls.md): spawns, names, merges and pulls that race under faults
- [checking-0.8](checking-0.8.md): a record of calls under faults, and three faults in the new rule for a lapse
- [checking-0.6-again](checking-0.6-again.md): a record of calls under faults, and 200 generations under collection
