# Times after a merge, and build outputs

Outdated by [merge-without-guessing](merge-without-guessing.md), but for "The same second".

## The problem

`make` and cargo rebuild when an input is newer than its output. Stamping every merged file with one
time makes the target's outputs stale, as it should. It also makes the source's outputs look fresh,
although they never saw a header that only the target edited. The program that results is one that
neither side wrote, and nothing reports it.

## Options

| | source built, target edited a header | cost |
|---|---|---|
| one stamp for all | stale | |
| stamp the target's changes too, with the same time | stale: `make` wants strictly newer | |
| stamp the target's changes a moment later | right, but now the mirror case is stale | |
| reverse the order of each side's times | stale: the header and the object are on different sides, so no order relates them | |
| learn outputs from `.gitignore` | right | the agent would set the policy; ignored files include `.env` and data |
| **know outputs by name or by their first bytes, and date them in the past** | right, for the outputs that it knows | one read for each changed executable |

These were worked out on paper. No assignment of times is right without knowing which files are
outputs, since the two cases are mirror images. So the last one is built, for strict merges too: the
default must not give a wrong program. `crates/cli/tests/merge_code.rs` runs both directions with
real `make` and `cargo`, from a built and an unbuilt start, with and without the preset.

A prebuilt `libfoo.a` is an input, and dating it back would stop the relink. The first guess was
that all static libraries could keep the stamp, since one that is an output is made again once its
objects are. But the target's objects may be up to date. Four forks that edited, built, committed and
merged each other at random linked a stale library in 3 of 24 runs of 45 steps. So an archive is an
output if a member is named like an object among the merge's rows, or if an earlier merge dated it.

The preset goes further and leaves the source's objects and cargo directories out. Two sides that
both built would otherwise conflict in hundreds of files, and a mix of their incremental state is
nothing that rustc was tested on. The target then also keeps its `*.d` files: `make clean` in the
source had deleted them and left the objects, and `make` no longer saw an edited header.

## What is left

An output with no telling name or magic number, such as a generated header, stays stale if only the
source built it and only the target edited its input. A prebuilt executable that a rule depends on is
taken for an output. `docs/merging.md` states both.

## The same second

Git may compare only sizes and whole seconds, so the stamp must not share a second with a same-sized
file that it replaces. Stepping back a second is instant, but can land before the target's last
build. The merge waits for the next second instead, and only in that case.
