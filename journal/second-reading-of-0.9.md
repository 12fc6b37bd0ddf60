# A second reading of 0.9

A model that wrote none of the changes read every existing test that changed or went since `8ee1c00a`, and six arguments for leaving a bug as it is. It read `e3c84b94`, and the queue's new policy at `e5897ef0`. Nothing was built or run, so each fix that is proposed here is untried.

## Tests that are less strict

| test | what changed | what would restore it |
|---|---|---|
| `test_places_stay_kept_for_a_large_spawn_while_no_lease_ends` | Its heir watches for 8 s in place of 45, and excuses a pass after 30 s. [The bug that it guarded](bugs/gathering-room-for-the-wrong-calls.md) showed only after 30 s, so the heir would miss it. The new policy allows that pass on purpose. The table's row "a stall lets no plain call pass" has lost its stall too | a case in which leases go on ending for over 30 s, and no plain call passes |
| the three rows of `policy/tests.rs` in which a deadlock "fails as few as it must" | They fixed the exact refusals among six forks, for the cluster, a limit and a host. The new laws demand only that the refused were stuck, that the rest finish, and that the oldest survives. To refuse all but the oldest would pass them. Only smaller cases, with no limit or named host, count the refusals | the same three cases against `deadlocks::rule` |
| `test_a_deadlock_of_verifiers_is_broken` | Its calls now name what they hold. The old calls still hang, which is listed, but has no expected failure. Python's naming has a test, and Harbor's adapter in a deadlock has none | the old calls as an expected failure |
| the laws in `merge/tests/merges/laws.rs` | They had to excuse the new conflicts, but excuse more than the rules make. `is_partly_ignored` does not ask whether git tracks files in the directory, or whether a file was replaced. `has_a_namesake` has no exception for packages. `is_beside` excuses any file whose directory has a refused move anywhere below it, even the top of a project | the rules' own conditions in those three |
| `test_a_start_on_a_full_host_is_interrupted`, which is new in 0.9 | The commit of its fix raised its limit from 20 s to 60 s, and gives no reason. It would still catch the hang of two minutes | 20 s, or the measurement that shows why that was wrong |

## Tests that are as strict, or stricter

| test | verdict |
|---|---|
| `test_an_untracked_stores_ignored_log_stays_behind_until_asked_for`, deleted | It demanded the split that is now a conflict. Its heirs are `test_a_partly_ignored_database_is_not_split` and `what_tears_no_store_comes_without_its_ignored_files`. Neither checks that the note names the log |
| `test_a_move_into_a_zone_that_stays_is_the_callers_to_settle` | One case of three expects a further conflict, and is still exact. `a_store_that_a_zone_would_tear_ends_as_one_side_has_it` checks how that is settled |
| `test_zones_edges.py`, `test_merged_links.py`, `test_forward_upgrades.py`, `test_e2b_namespaces.py` | They keep their triggers, and assert as much or more |
| `earlier_states.rs` | Seed 8762 must now pass, and no seed went |
| `collected.rs`, `random.rs` | The seeds are the same. The collector's links now have the forms of 0.8 and 0.9, in place of the oldest form |
| `test_a_large_sync_fails_no_later_request` | It is stricter. But its case "unharmed" demands a score for a command that may have hidden a failed request, so a full fix may have to change it |
| `test_gvisor_sockets.py` | A stream's socket must now be saved, and a datagram's keeps the expected failure |
| two tests of `clients/test_moves.py` | Their callbacks have the `rewind` that a repeat now needs. `test_output_is_taken_back_before_a_repeat` covers those without |
| `test_e2b_lifetimes.py`, `test_e2b_sandboxes.py` | A planted deadline now names its timeout, or a new front would wait a minute. The assertions are the same. They no longer let a deadline without a timeout pass |
| `test_trials_that_fork_twice_end_or_are_refused` | Its heir demands that all six trials end with none refused, in the same time |
| the other rows of `policy/tests.rs` | They keep their verdicts. A fork now passes a gathering call because of what it holds, and not because of a stall |
| all others | They gained cases, lost a mark of an expected failure, or follow a new name, type or field |

## The arguments

### [A container's `sync(2)`](a-containers-sync.md)

It holds for stopping the call: the notification was tried, and lost waits. It does not show that there is no fix, since its own third option loses nothing. Left to try:

- From Linux 6.18 on, a FUSE mount ignores a request from another lease's container. `connection/outsiders.rs` already traces a request's thread to a shim.
- Before that, the BPF program of `overlay/calls.rs` could count `sync` and `syncfs` by cgroup. A mount would skip the save if only other leases' containers had called.
- The notification for sealed leases, which the entry describes.

### ["What is left" of the containers' cgroup](containers-commons.md)

| item | verdict |
|---|---|
| no file says who was refused | It holds, and costs only scores that are withheld. The price of a tracer is overstated, since a host with overlays already counts system calls by cgroup. It could be used where it loads, with today's rule elsewhere |
| a fork bomb under gVisor | The trade is right, as the ids alone cannot tell a bomb from an honest job. Left to try: score a command that gVisor's own controller has refused, and place a session only where the ids suffice for its limit. [The bug's entry](bugs/a-fork-bomb-under-gvisor-voids-scores.md) suggests scoring every refusal at the cap, which this argument rules out |
| `pid_max` | No argument is given, and the score is wrong. The same tracer would see the refusal. Comparing the machine's count of tasks with its limits during a command would catch a lasting shortage |
| version 2 | It is a gap in the tests, and is stated as one |

### [Large saves on an overlay](large-saves-on-an-overlay.md)

A lost score is better than a wrong one, so the trade is right. But the bug remains for an exit of 0, and no other option was tried. Left to try:

- Withhold the score at an exit of 0 too if the hold lasted long, as is now done for a shortage of memory. That could be narrowed to holds during which the program closed a connection that was waiting.
- Hold the disk's flush until the save is done, as `attach/doorbell.rs` holds `syncfs` below a loop device. No signal ends that wait. It would cost a layer below the disk, and would miss an `fsync` that never reaches it.
- Apply the chosen rule on FUSE too. It asks `is_on_overlay`, which is why [a save of many names](bugs/many-names-hold-a-sealed-network.md) fails a request with a score.

### [A link that 0.8 joined](bugs/a-pull-trusts-a-link-that-0.8-joined.md)

The two links are indeed alike, but it does not follow that the file must be lost. The entry's own fix applies again: mark new plain links, and let an unmarked one vouch for no removal where a link with leftovers lies behind it. That costs false conflicts in families that 0.8 merged. This loss has a fix left to try, and no expected failure, although a test can plant such links.

### [A new database without its ignored files](merges-that-cannot-tell.md)

It holds for a store of unknown format, which can be byte for byte a script beside its log. The trade is right, since the answer lists the files and nothing of the target's is torn. "No rule can" is too strong for known formats. LevelDB and RocksDB, whose logs `*.log` matches, have a `CURRENT` that names a `MANIFEST-` file. They could be known by that, as `databases.rs` knows a database's log, even if they are new or in no repository.

### [`sed -i f; mv f /tmp/other`](merges-that-cannot-tell.md)

It holds for the trees as they are stored today, and `lost` is a fair default. It does not show that there is no fix:

- On FUSE the host sees the rename onto `f`. The new inode could record the one that it replaced, which would make the move exact. That changes a stored format, and does not help on an overlay.
- Similar contents were rejected for the cost of every pair. But only the files in `lost` need a partner, the candidates can be bounded by size and number, and a miss leaves today's answer.

The manual describes this case, but the known issues do not, and it has no expected failure.

## What came of it

The limit of 60 s stays: the test is there to tell an end from a hang of two minutes, and 20 s only made its expected failure quick. The save of many names on FUSE has been mended, and `sed -i f; mv f /tmp/other` has an expected failure. The other four tests are still less strict than they were, and none of the proposed fixes has been tried.

A tester also read [the argument about a false absence](bugs/false-absence.md). It holds only if a store can answer wrongly without bound. The fault that it cites lasts 15 minutes, so a reader could say `unavailable` until a miss has outlasted that.
