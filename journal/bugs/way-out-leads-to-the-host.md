# `--network out` reached the host's own addresses

**Found by** the developers.

**Cause.** The helper connects from the host's network namespace, to any address but the loopback's and link-local ones. It stayed open through 0.5, because the manual promised it and a model's proxy on the host relies on it.

**Fix.** The host's addresses are refused, unless the session names them too, as in `out,10.0.0.5`. The adapters take such addresses from `FORKLOG_HOST_ADDRESSES`. Routes and filter also stop three metadata addresses outside 169.254/16, which sandboxes' routes refuse as well. A name server at any of the three is reached through the helper. The three were checked by reading routes and by running the filter on a pair of local sockets, and on no cloud.

**Options that lost.** A new kind of network for `out` with a list would have changed the stored format. `out` in a list is stored as `0.0.0.0/0`, which every release can read.

**A list was not enough.** At first the shim listed the host's addresses as a container started, for its routes and its filter. That missed an address that the host gained later, and sandboxes had no list. Now a seccomp filter holds each `connect` and each addressed `sendto` of the helper, while a guard asks the kernel for the route. Anything but a unicast route is refused. That needs no privilege, so sandboxes have it too. These lost by reasoning:

| option | what goes wrong |
|---|---|
| update the list when netlink tells of an address | a program that keeps trying gets in first |
| a firewall rule, or BPF on the helper's cgroup | they need root, and change the machine |

The guard takes a thread for each container with a network. A process can have only one such filter, so where forklog itself runs under one, a sandbox has only its loopback and a container with a network fails to start.

**What is left.** An address that a router or a cloud translates to the host's can be reached. The host sends the same packet whether that address leads back to it or to a stranger, and any outside proxy could do the same, so no rule on the way out can stop it. Docker's bridge does not either. `test_the_way_out_reaches_what_another_machine_sends_back` asserts that, and that a list stops it.

That proof covers only translated addresses. `out` also reaches the cluster's other nodes, and that is a choice: a host knows its servers' addresses and could refuse them. It is what Docker's bridge does, their calls need a token, and a list stops it.

**Tests.** `scenarios/confinement/test_host_addresses.py`, and `crates/cli/tests/remote/network.rs`. Several tests had used the host's own address to stand for the outside, and now name it or use a second namespace.
