# Checking what surrounds the stored history

## The problem

The history checker had passed a million calls, and trainers still got wrong results: lost last lines, outages scored as time limits, `fenced` leases that answered. It missed them for two reasons.

- It had no opinion on what a container should be. Its commands were chosen to work.
- Its faults were random, brief and never a partition. A deposed server must be asked after the takeover and before it can learn of it, and an outage must outlast a limit.

## A reference for containers

| option | why not, or why |
|---|---|
| expected output written by hand | It has the author's beliefs about Docker, which is how the faults got in. |
| a Docker engine | The best reference, but it cannot run in every CI machine, and did not run here. |
| runc with forklog's own spec | It finds lost output, and no wrong default. |
| **runc with a spec taken from moby's source** | Chosen. It was written without reading the crates' spec. |

A foreground `runc exec` would have been the wrong reference. The twin detaches and waits as containerd does, and gives the streams the 2 s of `daemon/monitor.go`.

An allowed difference is an exact other result, tied to words in the manual. Skipping such commands would have let them change unseen.

| binary | commands that agree | listed | differ |
|---|---|---|---|
| 3345043, four seeds | 247 | 0 | 126 |
| with the init and Docker's spec, the same seeds | 362 | 12 | 0 |

About half of the old differences are in one seed, whose image names a missing working directory. The rest include output lost after a parent's exit, cgroup files, unnamed memory kills and repeated keys after large output.

Five kinds of command were not deterministic at first, on either side. `sed -i` names its temporary file in an error, and a failed `ln -f` leaves one. Bash names a killed job's process id. `rm -r` complains in the order of a listing. A pipeline with a stage that ends early, as `tail -c 0` or one that cannot open its file does, races with SIGPIPE. That showed in 5 of 32 seeds, in both directions.

## Partitions on one machine

| option | why not, or why |
|---|---|
| freezing everybody else | It is no partition: the majority cannot go on under load. |
| a proxy for each pair | Nodes advertise one address each, so a proxy cannot tell callers apart. |
| a namespace for each node | It needs certificates, and a launcher other than `cluster up` and `cluster restart`. |
| **one private namespace, and nftables by the socket's group** | Chosen. A node that may be cut off is restarted under a group of its own. Three rules make the cut, and their counters prove that it struck. |

The aimed faults have a run of their own. In the usual run, servers die every few seconds, and would seldom last through a scene. Holding them back would have weakened that run.

Breaches by 3345043, with `--outages --seed 2`:

| line | checked | broken |
|---|---|---|
| fenced is final in a partition | 10 | 8 |
| get is one version | 72 | 38 |
| siblings get the same limits | 2 | 2 |
| an outage is no time limit | 6 | 3 |
| an outage expires no client | 2 | 1 |
| unread output survives | 2 | 1 |
| an upgrade hides no takeover | 2 | 2 |
| git is hooked | 16 | 16 |
| a takeover fails no upgrade | 2 | 0 |

The last line has never been seen to fail, so it guards little. Four gits through one upgrade found nothing either; eight through six upgrades find the lost hook every time.

The guess that a cut-off leader would notice its dead store and step down, so that only a frozen one could be caught, was wrong. Both answered.

The new check of `get` also found that a failed `get` emptied the caller's file. It now leaves it alone.

## cgroup v2

`scripts/on-kernel` had copied one test program into an initial RAM disk. Container tests need runc, git and Python, so the guest now has the whole machine by 9p under an overlay. It is emulated by default: under a nested KVM of the PVM kind, Debian's kernel never got past its decompressor.
