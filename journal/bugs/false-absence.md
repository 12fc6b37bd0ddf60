# A false `NoSuchKey` served an old file, and made sound files `corrupt`

**Found by** reading S3's API reference. For 15 minutes after versioning is first enabled, S3 may answer `NoSuchKey` for a new object. A relay before the stand-in then gave such answers; no real bucket was tried.

**How it showed.** A leader that woke from a stall served a file that its successor had replaced. With half of the reads of new packs denied, 9 of 30 sound files were `corrupt`. A failover said that the log had gone back.

**Cause.** A leader took the absence of the next slot for proof that it had no successor, and every reader took one missed read for a loss.

**Fix.** A leader reads the head, and is confirmed if its own nonce is there. Every successor replaces the head before it answers, so this is still one GET. Wherever absence would become a verdict, a listing of that key must agree. If it does not, the read is `unavailable` and is repeated.

| use of absence | a false one did | now |
|---|---|---|
| confirming a leader | served old state. **It also let a deposed leader delete its successor's packs**, which have no row in its ledger (found by reading) | reads the head |
| a pack or thin pack | `corrupt` | a listing, once both names were missed |
| a head, the roster, a recorded end, a gap in the slots, the log's owner and mark | `corrupt`, or skipped a guard | a listing |
| the proof that two nodes use one store | refused a sound node until its next try | a listing |
| the spare of a lost slot | **lost that commit** | a listing |
| the head and the end of the log in a takeover, and reading a write back | nothing: the conditional write decides | unchanged, and now in the model |
| the cleaner and the collector | left garbage for a later pass. They delete by the head and the ledger, never by a missed read | unchanged |
| the check of a starting server | refuses the store | unchanged, and documented |

**The model.** `crates/control/log/tests/model.rs` now lets any one read miss its object. Reading the head is safe in 820,000 states, and the old proof is one of the flaws that must be caught. The head is a proof even while the leader's own write is unresolved, so two of the old flaws are flaws no more. A successor that answers before it swaps the head takes the other's place.

**Options that lost.** Listing after every `NoSuchKey`, in the client of the store, is one rule in one place. But a takeover reads up to 256 slots ahead, and every read of a thin pack begins with a miss, so each would pay for listings. Repeating a read a fixed number of times only lowers the odds, and delays each true report of damage. Neither was built.

**What failed.** At first a takeover confirmed a missing head too. The model shows that it need not. The extra request shifted the simulation's random latencies, and `concurrent_commits_share_puts_and_an_idle_shard_is_silent` then counted more writes than it allows, probably for a hedge. That bound seems to hold only for its own seed. Confirming the objects that are usually absent also added round trips to a failover, and `a_split_on_a_slow_store_ends_no_lease` ran out of time. So absence is confirmed only just before a verdict.

**What is left.** If a listing omits the object at the same moment, a sound file is still reported as `corrupt`. Leadership rests on neither answer. No fix is possible: a store that has lost the object gives the same two answers, and then `corrupt` is owed. Any number of further reads can be answered wrongly too, and a reader that never gave the verdict would hang on real damage.

**Tests.** `crates/control/log/tests/false_absence.rs`. Two tests in `scenarios/stores/test_missing_objects.py` made a loss out of `NoSuchKey` alone, and now hide the object from its listing too.

**Cost.** A pack that is really lost takes four reads and two listings to report, where it took two reads.
