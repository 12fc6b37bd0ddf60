# Servers ran out of descriptors, and were dropped

**Found by** [the loss of 1,000 of 3,000 hosts](../full-size-step.md#the-bad-day). Under a limit of 20,000, `accept` failed, keys and tokens could not be read, and live servers were dropped twelve times.

**Cause.** The listener could take three quarters of the limit, and nothing bounded the rest. `bench recovery --share 20 --shards 8 --faults hosts` reproduces it under a limit of 1,000, if 900 more connections to each
server make a call every 2 s, as a Python client's pool does. Each row is one run, and has the most that one of the two servers held at once.

| | callers | to nodes | to the store | in all | failed reads of keys and tokens |
|---|---|---|---|---|---|
| before, without those connections | 170 | 152 | 111 | 450 | 0 |
| before | 752 | 152 | 101 | **1,000** | 125 |
| after | 494 | 152 | 72 | 717 | 0 |

So nothing leaked. The quarter that was left was just too small for a connection to each host and the takeovers' reads. Reading the code found three more faults:

- A full listener stopped accepting, so a peer's new connection for pings waited in the kernel's backlog. That alone gets a live server dropped, with descriptors to spare, and the new scenario shows it.
- A connection gave its place back when it became a stream, and kept its descriptor.
- A full listener closed only connections that had been idle for 15 to 30 s, and a pool that uses each of its connections in turn has none.

**Fix.** Every socket that a load can multiply needs a place in a share, and the shares add up to less than the limit. A full server goes on accepting. It serves a connection for pings at once, lets some callers wait, and hangs up on the rest.
While it is full, each HTTP/1 reply closes its connection, which races no request.

| option | why not |
|---|---|
| ask for a higher limit | The package has one already. Any limit can be reached, and a container's is often not the operator's to choose |
| give the listener less, and nothing else | Reads of the store and connections to hosts still have no bound |
| let each kind keep only descriptors under some number, as a host's mounts do | It needs no accounts, but the store's HTTP library does not show its sockets |
| a second port for pings | It is one more to open, or to block by mistake |
| **a share for each purpose** | Chosen. A metric can then say which one is full |

The store's share is bounded loosely, since a place cannot be tied to a socket there. Requests, idle connections and connections that are being opened each have a bound, so two and a half descriptors are set aside for each request.
Connections to registries are in no share. They come out of the twentieth that is left for files.

**Cost.** Callers get half of the limit, where they got three quarters. A server refuses to start under 512. At `--share 10` under a limit of 2,000, with no further connections, two runs of each build in turn took the sessions over in 0.90 and 0.68 s before, and in 0.67 and 0.64 s after.

[The next run at full size](../full-size-step.md#the-same-step-with-descriptors-divided) dropped no server.
