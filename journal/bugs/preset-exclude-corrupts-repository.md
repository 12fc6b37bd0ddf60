# An ordinary glob dropped git's own files

Found by the independent test of merges. `--exclude db/` matched `.git/objects/db/`, so the merged branch
lacked an object. `--exclude logs` dropped the list of stashes. Both exited 0.

## Cause

Globs were matched against every path. Git never applies an ignore rule inside its own directory, and the
manual suggests passing a whole ignore file.

## Fix

A glob matches a `.git`, or enters a git directory, only if one of its parts is that directory's name, with no
wildcard. That also covers the `.*` of Linux's own ignore file. Bare repositories are known by their contents,
and a work tree inside one is no part of it. The same function decides what a new link covers, so a link never
claims more than its merge left out. Links that lack the [new separator](preset-resurrects-deleted-file.md)
keep the old meaning.

A glob that does name git's files cannot break the repository either. Leaving out an object, a reftable or a
line of `shallow` is a conflict, and the commits of an excluded ref or stash are saved.

## Test

`a_glob_enters_a_git_directory_only_by_its_name` in `crates/cli/tests/merge_code/whole.rs`. It fails with the
program of 9e01e68. So does `an_exclusion_that_names_gits_files_breaks_nothing`.

## Cost

`--exclude '*'` and `--exclude '.*'` no longer leave out `.git`, so a caller who wants that adds `--exclude
.git`. Each directory above a matching path is looked up once on each side.

## What was weighed and dropped

Appending `!**/.git/**` to the stored list would need no new code, but cannot name bare repositories, and
would hide the work trees that lie inside them from the caller's globs.
