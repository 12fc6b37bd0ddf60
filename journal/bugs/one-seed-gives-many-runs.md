# One seed of the simulation gave many runs

**Found by** a review of the tests that fail by chance, by reading. [A test of terms](term-ends-late-under-restarts.md) had shown it first.

**How it showed.** The directed tests of the simulation took different simulated times from run to run. One that was near its bound passed or failed by chance, and a failure could not be replayed.

**Cause.** Those tests call through the real client, whose `fresh_key` drew from the machine's generator. A key's hash chooses a session's shard, and so its leader. A `Servers` that was given no `Env` numbered its attempts in the same way. `a_seed_replays_exactly` missed both, since the random workload makes its own keys.

**Fix.** `fresh_key` draws from `Env::real`, and a world seeds every `Env::real` of its thread. Passing an `Env` to each maker of a key was rejected, since the next caller to forget it would bring the fault back.

**A wrong guess.** The random names of proofs in `same_store.rs` were suspected too. They belong to the HTTP transport, which the simulation replaces.

**Test.** `a_seed_replays_the_clients_own_keys` in `crates/testbed/sim/tests/seeds.rs`. Once, all the directed tests were also run in two sets of processes with each world's fingerprint printed, and all 1,203 fingerprints agreed.

**Cost.** None that was measured. Each directed test now sees only its own seeds, where chance used to add others. The six seeds of the test of terms all kept to its bound, at 41.2 to 44.8 s, so it needed further seeds to show its bug.
