# Files that a runtime refused gave `internal`

**Found by** the independent test of clients.

**How it showed.** An agent appended a line of 100 KB to `/etc/passwd`, and the `restore` of its checkpoint voided the trial. A loop of links at `/etc/hosts`, or a file at `/sys`, did the like.

**Cause.** `check_root` lists some roots that cannot start, and any other failure of the runtime is `internal`.

**Fix.** A runtime does two things with a root: it mounts on it, and reads its tables of accounts. The shim now resolves and makes each mount point itself, where a failure has an errno, and gives the runtime the real names. The two tables are covered with an empty file until the runtime has finished, so the long line stops nothing. gVisor reads them only to find a home, and is given one.

**Options that lost,** by reasoning. Starting on a root of forklog's own and swapping it afterwards cannot be done under gVisor, and needs the same mount points. A second start on a clean root would only guess whose fault the first was.

**Tests.** `scenarios/commands/test_broken_roots.py` has 13 roots for each of runc, crun and gVisor. `test_a_root_that_a_command_has_broken_is_no_internal_error` is the first case.

**Cost.** Two mounts and two unmounts at each container's start. A link at `/dev`, or from one of the five files into `/dev`, `/proc` or `/sys`, is `invalid`.
