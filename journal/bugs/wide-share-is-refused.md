# `--share /` was refused if the fixed path or a token lay deeper down

**Found by** a review of [the fix for shared parents](shared-parent-uncovers.md).

**How it showed.** `run --share / --private /usr`, which is the example of the manual, exited 2 for a base with an `--at` of two or more names, or with a token file.

**Cause.** Only the root became a stand-in, and every other directory on the way was refused.

**Fix.** Any such directory that is shared only because a wider one is becomes a stand-in: its entries are shared, and it takes no new ones.

**What is left.** A directory that `--share` names itself, a home, one of over 400 entries, and any in `--spec` are still refused, so `--share ~` is with a fixed path below the home. Programs make names in the first two. Those reach the machine only if the directory is the real one, and Linux takes a mount off a real directory's entry, in every namespace, when that is removed or replaced. A stand-in there would turn a refusal into a command's `EROFS`, which is scored.

**Test.** `test_a_wide_share_works_above_the_fixed_path_and_a_secret` in `scenarios/confinement/test_shared_parents.py`.

**Cost.** No name can be made directly in those directories, and a rename from one of their entries to another gives `EXDEV`.
