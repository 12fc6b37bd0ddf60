# One `kill 1` hid every later SIGTERM from outside

**Found by** a review of [the fix for a forged stop](sigterm-to-container-is-misjudged.md), which brought it in.

**How it showed.** A command ran `kill 1`. Later all the container's processes got SIGTERM from outside, and a command that trapped it was reported as exit 0 and not `interrupted`.

**Cause.** The shim reads only the init's queue. The first SIGTERM stayed pending there, and the kernel drops a second one with its record. Before, each command's supervisor had a fresh queue.

**Fix.** Once the shim has found that a pending SIGTERM is from inside, it has the init discard it.

**The second fix.** The shim of 0.5 looked only when a command started or ended, so until then the signal still hid one from outside. The init cannot judge for itself, since whoever takes a signal that has no record is told of a sender outside. It now polls a `signalfd` that it never reads, and wakes the shim, which traces it at once. A SIGTERM to the shim counts as a stop too. No command can name that process, and both a unit's stop and a machine's shutdown signal it.

**What is left.** A SIGTERM from outside that spares the shim is still hidden if it comes between one from inside and the shim's look at that.

**Tests.** `test_a_signal_from_inside_hides_none_from_outside` and `test_a_signal_to_the_shim_counts_as_a_stop` in `scenarios/outcomes/test_stopped_units.py`.

**Cost.** One trace for each such signal, and at most 50 a second.
