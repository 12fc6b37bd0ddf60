# A rate for each token

## The problem

One runaway caller should get a quick refusal, and not the servers' whole attention. But a real
trainer brings 80,000 resumes in 2 s on one token, and a late heartbeat costs a host its leases.

## Options

| option | against |
|---|---|
| one rate for the server, as a flag | It has to admit the trainer, so it would admit a dashboard gone wrong too. Changing it needs a restart |
| a rate for each address | Trainers sit behind proxies, and hosts share machines with clients |
| the rate as a claim in the token, with a default (chosen) | A token that is out already cannot be slowed, only retired |

We timed none of them. The claim needs no setting on any node, and every endpoint gets the check,
since all of them verify the token in one function.

The state is one `governor` cell beside each entry in the cache of verified tokens, which was
bounded already. The library's keyed limiter would have been a second table, and one that grows
until something sweeps it.

Each server counts for itself. A shared count would put a round trip or the store in front of every
call, to tighten the bound by the number of servers.

Admin and host tokens are exempt, and not merely given a high rate: a server forwards every client's
calls and some hosts' appends under its one admin token, so any limit there would let a client
starve a host.

## Under a flood

One server and one host on a busy machine, a release build, and `wrk -t2 -c256` calling `show` for
9 s while a program appended and synced in a mount. One run each:

| | calls served | refused | `fsync` p50, p99 |
|---|---|---|---|
| no flood | | | 11 ms, 24 ms |
| a token with `--rate 100` | 1,904 | 880,366 | 22 ms, 40 ms |
| a token with the default | 129,428 | 0 | 19 ms, 38 ms |

A refusal is about seven times as quick as that call, but a caller that never backs off still takes
CPU, so the rate protects the shards and the store more than it does latency.

## What we had missed

Ed25519 signatures are deterministic. Two runs of `forklog token` with the same flags printed the
same token, so two trainers would have shared one allowance. Tokens now carry a random `jti`.

The refusal's kind is `unavailable`, which every client already retries with its key. Its status is
429 and not that kind's usual 503, because load balancers take a server out of service for 503s.
