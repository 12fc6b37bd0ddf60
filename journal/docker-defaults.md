# Docker's container, and a network that a command cannot widen

## Problem

The spec was written from memory. It had no `/sys/fs/cgroup`, so Java planned its heap for the whole machine and was killed. `/dev/shm` had no size, and the working directory was not made. With a network, a container could reach a cloud's metadata service.

We went through moby at b985e2313a and moby/profiles at cd3bed8, default by default. `docs/containers.md` lists what stays different.

## Choices

- **Seccomp is Docker's list of allowed calls.** A list of refused calls is shorter, but a runtime skips names that its libseccomp lacks, so every new call would be open. It is not free: `runc run` of `true` took 73 to 77 ms of CPU with it, 66 to 69 without the x32 architecture, and 53 to 59 with no filter (runc 1.1.5, three alternate runs of 20, on a busy machine).
- **The runtime makes the working directory,** as that of the first process, so links in its path are resolved by code that is made for it. We ask only if it is missing: otherwise a file in its place would keep the container from ever starting.
- **`oci-spec`'s defaults are not Docker's.** `Process::default()` has `noNewPrivileges`, which breaks `sudo`, 1,024 open files, and ambient capabilities, and the root is read-only. Each is set here.
- **No `/.dockerenv`.** A mount needs a file under it, so the first command of every session would change the workspace.

## The network

| option | why not |
|---|---|
| veth, a bridge and nftables | it changes the host's forwarding and firewall, and cannot serve an ordinary user's sandbox |
| routes alone | a raw socket ignores them, and so does a socket that is bound to the interface and sends to a multicast group. `NET_RAW` would have to stay dropped, and a `ping` with that file capability cannot even start without it |
| a second namespace, with the routes, between the container and slirp4netns | a namespace and a veth pair more for each container |
| a filter on a tap that we make before the helper | the kernel keeps only a pointer to the program, and reads it again from the memory of whoever attaches next |
| **routes, and a socket filter on the helper's own descriptor** | chosen. The routes make a refusal quick, and the filter makes it sure |

A sandbox gets the routes alone, and loses `NET_ADMIN` and `NET_RAW`. Taking the helper's descriptor needs the right to trace it, which an ordinary user or a host in a container may lack, and a sandbox has no list to keep.

The helper's subnet was itself link-local, chosen to collide with nothing. It is now 192.88.99.0/25, which is retired. Some clouds' resolvers are link-local, so those are reached through the helper, which passes only port 53.

The network used to be connected after the runtime had started. gVisor copies its interfaces at the start, so the namespace is now made first. That is untested: Debian 12's runsc takes every namespace of a recent kernel for the machine's own, and refuses to start.

## Cgroups

The shim deletes its container, and nothing did so for a shim that was killed. A sweep of all empty `forklog-*` cgroups would race with another host's runtime, between its `mkdir` and its first process. So a name has a hash of the host's mount directory and the lease, and a host removes only those of its own leases that are over. Our first sweep tried once, and lost a race with the processes of a shim that had just been killed, so it now waits for a busy cgroup. We kept the path relative: an absolute one would take containers out of the limits on the host's own cgroup.
