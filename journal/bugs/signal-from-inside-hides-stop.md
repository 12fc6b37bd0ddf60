# One `kill 1` hid every later SIGTERM from outside

**Found by** a review of [the fix for a forged stop](sigterm-to-container-is-misjudged.md), which brought it in.

**How it showed.** A command ran `kill 1`. Later all the container's processes got SIGTERM from outside, and a command that trapped it was reported as exit 0 and not `interrupted`.

**Cause.** The shim reads only the init's queue. The first SIGTERM stayed pending there, and the kernel drops a second one with its record. Before, each command's supervisor had a fresh queue.

**Fix.** Once the shim has found that a pending SIGTERM is from inside, it has the init discard it.

**What is left.** The shim looks only when a command starts or ends, so until then the signal still hides one from outside. The init cannot judge for itself, since whoever takes a signal that has no record is told of a sender outside. Undoing the earlier fix would let any command void its own score.

**Test.** `test_a_signal_from_inside_hides_none_from_outside` in `scenarios/test_stopped_units.py`. Its case `same command` is expected to fail.

**Cost.** One message to the init for each such signal that the shim finds.
