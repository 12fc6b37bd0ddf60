# Forwarding a port

**The problem.** SWE-ReX, OpenHands and OpenEnv each run a server in the container and call it over HTTP. No port could be reached, and a tunnel through a command's input and output pays a confirmation by the store for each piece, in each direction.

**The design.** Each TCP connection becomes a WebSocket to any server, which opens another to the lease's host. The shim makes a socket in the container's network namespace and hands it to the host. The leader sees none of the bytes. It only answers the call `forward`, which the server repeats with the caller's token.

These are one run of a debug build on one machine, with the `s3` profile and a load of 117 on 32 cores. The service echoes one byte, or sends 512 MiB.

| | round trip, median | 99th percentile | connect and first answer | MB/s |
|---|---|---|---|---|
| through a command's streams | 119 ms | | | |
| `forklog forward` | 0.10 ms | 0.32 ms | 42 ms | 725 |
| Python's `forward` | 0.20 ms | 0.70 ms | 40 ms | 702 |

A new connection waits for one confirmation.

| question | options | choice |
|---|---|---|
| What carries a stream? | HTTP/2 bodies on the connection that calls share; a bare upgrade; or a WebSocket. | A WebSocket. Eight stalled streams of 8 MiB would fill the shared connection's window of 64 MiB, and stop every call to that host. A bare upgrade cannot tell a failure from an end. Python's client and load balancers already speak WebSockets. |
| How does one direction end? | A WebSocket has no half-close. | An empty message. Everything else is a failure, and becomes a reset. |
| Who connects to the port? | A relay in the container; or the shim, from outside. | The shim. A relay would count against the container's limits, show in a checkpoint's count of processes, and die of `kill -9 -1`. But gVisor keeps its loopback to itself, and so is refused. |
| When is the lease confirmed? | For each piece; or by the clock. | Before the first byte, every 2 s, and after the container's last. A pause kills the container, whose kernel then closes each socket in the ordinary way, so without the last check half a download would pass for a whole one. |

Two traps were found by reading. Tokio's half of a socket sends a FIN when it is dropped, even after an error, so the stream uses the whole socket. And a process that is killed closes its sockets in the ordinary way, so each is set to reset from the start, and that is undone only after a clean end.

**Not done.** A stream has no pings, so one through a frozen server stands still until its lease ends. Each connection has its own confirmations, where those of one token and lease could be shared. `put`, `get` and a command's output still travel as calls.
