# One small program starts every command

## Problem

Each remote command was a `runc exec`, in a container that `catatonit` kept alive. Four faults had that one root:

| fault | how it showed |
|---|---|
| why a start failed was guessed from runc's words, which quote the program's name | a missing `chdir.sh` was `invalid`, and a symlink loop `internal` |
| runc ignores `oomScoreAdj` in an exec | commands had the host's own priority for the memory killer |
| a kill went by session and descendants | a daemon that had left both outlived its time limit, unlike under `enter` |
| a Go runtime started twice for each command | 45 ms of CPU for `true` |

## How to build it

It must run in an image with any C library or none, and be there after `cargo install --git`, which ignores `.cargo/config.toml`.

| option | |
|---|---|
| the `forklog` binary itself | needs the machine's glibc, and is tens of megabytes to map and fork |
| a musl target | not installed with the toolchain |
| a nested `cargo build`, with `std` and a static glibc | needs `libc.a`, which Fedora does not install, and a second resolution of dependencies inside a build script. Not built |
| C | the project is Rust, and the sandbox could not share it |
| **`no_std`, no dependency, one call of `rustc` from `build.rs`** | chosen. It was 16 KB before terminals, and builds in under 2 s |

The price is some forty system calls written by hand. A test compares their numbers with the `libc` crate's. The AArch64 half has been neither built nor run, since that target is not installed here.

## Who is a command's parent

A time limit should kill whatever the command started, and `kill -9 -1` should do what it does under Docker, where the shell carries on.

| option | |
|---|---|
| the init is the parent | out of the command's reach, but a double fork with `setsid` cannot be traced back |
| the command is its own subreaper | it would get children that it never started, and leave them as zombies |
| a cgroup for each command | changes `/proc/self/cgroup`, from which Java reads its limits, and gVisor has none |
| a mark that children inherit, such as an unused rlimit | shows in `ulimit -a` |
| a supervisor for each command, as `enter` had | finds everything, but `kill -9 -1` kills it |
| **a supervisor, with the init behind it** | chosen |

The supervisor's `clone` stores the command's id in a page that it shares with the init. It waits with `WNOWAIT`, and reaps only after it has reported. So if it is killed at any moment, the init inherits the command or its zombie, and reports the true status. The init also continues a supervisor that was stopped. Reaping the orphans gives the command's CPU time for nothing.

`enter` cannot have its init start commands: they must keep their caller's terminal, process group, cgroup and descriptors. So it runs the same program as the command's supervisor, and the caller's side (`supervisor.rs`, `clock.rs`) is shared too. There a command that kills its supervisor dies with it, as before.

## Wrong guesses about gVisor

The first version ran nothing under Debian's gVisor, of December 2022. It has no `PR_SET_CHILD_SUBREAPER`, and our error for that came out as the command's own 126. Now only the errors that a lease's limits can cause are the command's. It also reports a stopped child to `waitid` as killed, never ends a terminal's master with `EIO`, ignores the owner of a pipe from outside, lets commands open the init's other descriptors but not its sockets, and lets `SIGKILL` reach process 1. The last cannot be prevented. Its sandbox then exits with 137, where a kill from outside is a signal, which tells whose doing it was.

## Terminals

runc could hand the terminal's master out over the socket, but gVisor lets no descriptor out. A third small process copies between the master and the usual pipes, so offsets, keys and the end of output need no second path.
