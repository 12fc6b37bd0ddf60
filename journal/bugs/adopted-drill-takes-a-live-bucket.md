# An adopted drill took one of the live cluster's buckets

**Found by** the independent test of operators' tools for the live log, and by the test of its leads for the live main bucket.

**How it showed.** A drill borrowed the live configuration and changed only one of its two buckets. Its server was refused with the advice to run `init --adopt`, which succeeded. On the live log, the drill took the live shards, no live server could start again, and a synced file was `corrupt`. On the live main bucket, its `gc` deleted live packs, and 6 of 6 synced files no longer read.

**Cause.** `adopt` tested the owner's name and the mark of the last start. A snapshot has both, and so does a copy from the current stop.

**Fix.** Three rules, of which each alone stops at least one of the two drills.

- The addresses must be on the command line, so none is inherited from the live settings.
- `adopt` writes a new object to each bucket, and asks the roster's members which they find. If one finds just one, nothing overrules it. If members are listed and there are no credentials to ask them with, it refuses too.
- If no member finds both, each bucket's own [record of addresses](server-on-a-copy-confirms-imports.md) decides. A bucket that lies where its record says, but with another partner, is an original, and needs `--original-is-retired`. For buckets with no record yet, the routes of 0.5 and 0.6 are judged in the same way.

**What was rejected.** With a record in the main bucket alone, a copy of an adopted drill would know nothing of the live log's address. Accepting a pair that either bucket has on record would let a retired pair be adopted again with no statement.

**What failed.** The check of the command line first asked clap for `init` by name. `enter` parses its line without the other subcommands, so it panicked in debug builds.

**What is left.** An original that is reached by a new route, while none of its servers answers and none has started since the copy was made, has the same bytes as a copy at that address. Nothing can tell them apart.

**Tests.** The last four in `scenarios/stores/test_adoption.py`, and `the_routes_of_an_earlier_release_start_no_server_and_still_guard_their_pair` in `crates/control/server/tests/damage.rs`.

**Cost.** A move of just one bucket needs the new flag. The adoption of a snapshot needs credentials, and waits up to 5 s for members that do not answer. Servers have one more call, `server/find-proofs`.
