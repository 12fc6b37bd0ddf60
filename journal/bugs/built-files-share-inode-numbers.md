# Files of a built image shared inode numbers

**Found by** the independent test of builds.

**How it showed.** After `WORKDIR /app` and `COPY data data`, both directories had one number. GNU `find` and `grep -r` took the second for a loop and skipped it, `dlopen` gave one library for another, and a right solution scored 0.

**Cause.** A step that edits the stored tree took numbers from the tree's count, and never stored the count. The next step, or a session, took the same ones. The comparison with buildah looks at files' contents and attributes, and none of those was wrong.

**Fix.** There are four parts, since the first alone mends nothing that is stored.

1. The step stores the count, and the cache's version rose, so no older step is used.
2. Every tree counts on from at least 2^30 + 2^28, whatever it has stored. So a session of an older base gains no more duplicates, with no scan.
3. A `FROM` looks for duplicates. If it finds any, it takes a cached step that gives new numbers to all but the first by id.
4. `check` runs the same search on each listed base, and `check S` on the base of `S`.

**What was rejected.** Renumbering in a mount, as for format 1. One inode does not show that it is a duplicate, two forks would number by their order of access, and an `--image` cannot save.

**What is left.** Sessions of an older base keep its duplicates, since a stored position never changes. A session could also [gain one from a base that has none](check-misses-sessions-shared-numbers.md).

**Tests.** `scenarios/builds/test_inode_numbers.py` goes through every instruction, a fork, a merge, a commit and a later `FROM`. `crates/cli/tests/old_stores/built.rs` opens a store that 0.6.0 wrote.

**Cost.** A twelfth of the 32-bit numbers. A `FROM` of a built or committed base reads all its metadata, and `check` does so once more for each such base. An imported one costs one lookup.
