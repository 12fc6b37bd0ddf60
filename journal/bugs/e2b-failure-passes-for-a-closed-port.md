# A failure of forklog's passed for a closed port

**Found by** [the hour against the gate](../testing-the-gate.md).

**How it showed.** A request through the E2B front to a sandbox's port was waiting for its answer. If the host or the server died then, or the store was out for 30 s, the caller got 502 and "The sandbox is running but port is not open". A service that crashes gives the same, so a verifier would have scored it. So did every request after the machine had killed the sandbox's container or shim.

**Cause.** The front handed the stream to its HTTP client as a socket, and took every error of that client for the service's. And a shim that found no listener did not ask why there was none.

**Fix.** The front keeps the error that ends the stream. Unless that is the service's own reset, it is explained as any call's is, with 500 and "Do not score it". A shim that finds no listener gives the lease's first loss, if it has had one, as `services` does.

A first form also took an error in sending for forklog's. But a send fails in the same way whoever has closed the stream, so a service that exits during an upload might have voided its own score. Now a failed send waits for the verdict of the other direction.

**What is left.** Once the answer's head has been sent, a failure can only break off its body, or close a WebSocket, whoever caused it. `forward` resets a connection either way, and gives no cause for such a loss.

**Tests.** `scenarios/e2b/test_e2b_ports.py`.
