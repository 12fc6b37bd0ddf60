# Once a host's cap on memory is lowered, no container starts

**Found by** the tester of [the cgroup that brought it](../containers-commons.md).

**How it showed.** A container held 800 MiB, and the host's cgroup was lowered to 1,000. A new lease's first command failed as `internal`.

**Cause,** by reading. Setting the containers' new share gives `EBUSY` while they use more, and that fails the start.

**Open.** No fix has been tried. The limit could be set to the present use, and lowered at a later start.

**Test.** None yet.
