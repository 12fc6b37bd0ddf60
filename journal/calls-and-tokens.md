# Calls, tokens and TLS

## The problem

Clients, servers and hosts all call each other, a simulation must be able to stand in for the
network, and everything the command line does must also be an HTTP API for Python. The first plan
was gRPC between nodes and a JSON API beside it: two definitions of most requests, with a
translation between them.

## Options

| option | for | against |
|---|---|---|
| gRPC (tonic) inside, JSON outside | field numbers make upgrades easy | each public request exists three times (proto, Rust, JSON), and the JSON path is tested only by its own tests |
| one Rust type per call, JSON everywhere | one definition | packs and edits would be base64 |
| one Rust type per call, with its encoding as a constant | one definition; the command line uses the public API, so every test exercises it | postcard has no field numbers, so changing a node call means giving it a new name |

We took the third without timing the others: the choice was about writing each thing once. A call
names its reply, its access level and its families, so one `Router` checks every token's scope and
no handler can forget to.

## A frozen node

A stopped process still accepts connections, because the kernel does that for it. A deadline on
each call would have to suit both a 30 ms append and a minute of `gc`. Instead the transport pings
over HTTP/2 while calls wait, and gives up after three silent seconds. That is too slow for a
three-second failover, so `Servers::call` also sends a second copy to another server after one
second, without cancelling the first. This is why every call must be safe to repeat while an
earlier copy still runs.

Calls waiting for one node share one attempt to connect. With a lock around the connection
instead, each of a thousand waiters would have taken its own turn at the timeout.

## Tokens

A shared secret would let any host, which runs beside untrusted code, make itself an admin token.
So tokens are Ed25519 signatures, and nodes hold only public keys.

That was not enough. Servers call hosts, and the first protocol made those calls admin-only, so a
server would have shown its admin token to any address that a heartbeat named. A server now holds
a second token, of a host's scope, and shows only that to hosts.

## A wrong guess

We began with the `ring` provider for rustls, as the lighter build. This rustls deprecates it, and
`object_store` brings `aws-lc-rs` by default anyway, so everything uses that.
