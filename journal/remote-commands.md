# Remote commands: offsets, and a shim for each lease

## Problem

A trainer on another machine had to run its own command daemon on each host. `exec` has to stream both ways, hold bounded buffers, never run a command twice, and survive a dead server and a host's upgrade.

## The wire

| option | why not |
|---|---|
| one duplex HTTP/2 stream, or a WebSocket | httpx has neither. A dead server ends the stream, so it needs offsets to resume anyway |
| a streamed response, with input sent apart | the same, and the connection limits would need exceptions for a silent command |
| callers reach hosts directly | hosts would need to accept clients' tokens, and trainers a route to 3,000 machines |
| **ordinary calls with offsets, which wait up to 10 s** | chosen. Routing, tokens, rates, retries and the OpenAPI description came with them. It costs base64, and one round trip for each 512 KiB |

The first version freed output as soon as a caller had taken it. Eight callers that raced with one key then failed now and then, because one freed what another had yet to read. Taken bytes now stay until their room is needed.

## Who holds the command

The host could have held the pipes and keys. But an upgrade is an `exec`, which would close the first and forget the second, and a forgotten key runs a command twice. A host must also never block in a call to its own mount, which `put` would do. So a shim for each lease holds them, as containerd's does, and the host only relays. The shim registers as a sandbox's init does, and so shares [the end of a lease](lease-sandbox.md) with no code of its own for it.

A shim that was killed was at first not replaced within its lease, since the new one could not know which keys had run. It [now is](bugs/killed-shim-is-not-replaced.md).

## Exit codes

This section and the next describe the first version. [A program of our own](init.md) has since replaced both.

`runc exec` exits with its own code when it cannot start a process, which a command could give too. With `--detach` its code says only whether the process started, and the shim, as process 1, adopts the orphan and gets its true status. Why a start failed is still told only in words, which we match to tell 126 and 127 from a bad directory.

We assumed that the process named by `--pid-file` is the command. Under gVisor it is a stand-in, and killing it at a time limit left the command running. There the whole container is killed.

## The container's process 1

Something must keep the container alive and reap orphans, in an image that may have no shell. Our own binary needs the host's libc. A container that is created and never started keeps the runtime's own init, which reaps nothing. `catatonit -P` is static, packaged, and what Podman uses for pods.

## `--image`

Mounting the image lazily through FUSE would start sooner. It would also need a pin against collection, and a second kind of mount in every upgrade. An image is copied to the host's disk instead, which needs neither, and siblings share its pages. A workspace that is itself an image, the usual case for tasks, stays lazy.

## Cost

On a machine with a load of 270, the quickest of 100 trivial `exec` calls took 26.6 ms, and the quickest bare `runc exec` 26.4. A `get`, which takes the same path without the runtime, took 0.7 ms. So the runtime is nearly all of it, and the goal of 20 ms was missed there. crun should be quicker, but refuses that machine's hybrid cgroups. Joining the container by `setns` would be quicker still, and would mean applying its cgroups, capabilities and filter ourselves.
