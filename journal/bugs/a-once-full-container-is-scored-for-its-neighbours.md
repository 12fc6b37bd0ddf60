# A container that had once been full was scored for its neighbours' processes

**Found by** a tester of 0.9.

**How it showed.** One command touched its limit of 200. A later one of 51 processes was refused a fork for the host's limit, and exited with 2.

**Cause.** A refusal counts as the host's only while `pids.peak` is below the container's limit, and a peak never falls.

**Fix.** A command that finds the peak at the limit gets a limit of one more, so the peak tells again. The limit grows by a sixteenth at most. Each refusal is now assigned under the limit of its own time, so the room that is made for zombies no longer confuses it.

**Rejected.** A new cgroup for a fresh peak means moving every process, and zombies cannot be moved. A sample of `pids.current` at the refusal misses a shell that has exited at once.

**Left.** A command that meets both limits is scored.

**Test.** `test_a_container_that_was_once_full_is_not_scored_for_its_neighbours`.
