# `systemctl daemon-reload` lifted every container's `--cpus`

**Found by** the independent test of operators' tools.

**How it showed.** Under the package, a loop that had 12% of a core got 101% after a reload, which the package's own upgrade runs.

**Cause.** The runtime switches the `cpu` controller on in cgroups that systemd owns, and systemd switches it off again if no unit wants it.

**Fix.** The unit has `CPUWeight=100`.

**Test.** None of the project's own, since its tests have no systemd. The case passed once, in a virtual machine with Debian 12 and runc: 15% and then 13%. That build also had [a cgroup for each command](memory-kill-marks-wrong-command.md), which uses the controller too, and the two were not tried apart.

**Cost.** None.
