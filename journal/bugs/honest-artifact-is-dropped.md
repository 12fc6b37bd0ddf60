# An artifact that would have fitted was left out, and the trial was scored

**Found by** a review of [the fix for large downloads](agent-voids-zero-by-size.md).

**How it showed.** With a temporary directory of 300 MiB, an artifact of 100 MB never reached its verifier, and the reward was a valid 0.

**Cause.** Every download was held to a quarter of what was free there, even one that does not use it.

**Fix.** A download may take all but 128 MiB of the disks that it uses. An archive that the temporary directory cannot hold is made beside its destination.

**What is left.** A directory needs its room twice if its archive is on the same disk.

**Test.** `test_an_artifact_needs_no_room_among_temporary_files` in `scenarios/adapters/test_harbor_transfers.py`.

**Cost.** One agent's artifact can take more of the disk.
