# `enter LEASE` needed a server behind a load balancer, and checked nothing without a token

**Found by** the independent review of [an earlier fix](sync-of-other-clusters-mount.md), which caused the first.

**How it showed.** With a URL that the host does not use, it failed while no server answered or once the token had expired. With another cluster's URL and no token, it ran in this cluster's mount of that id.

**Cause.** Only the servers could say whose mount it was, and without a token they were not asked.

**Fix.** The host's note beside its mounts has its public token keys. If one has signed the caller's token, expired or not, the servers get 2 s to object and need not answer. With a URL that the host does not use and no token, an id is refused, with the hint to give the path.

**Options that lost, and what is left.** Two clusters on one machine that have the same keys are not told apart while the named one is silent or refuses the token. The note keeps the keys that the host started with, so a token of a newer key needs a server.

**Test.** `scenarios/confinement/test_entering_by_id.py`.

**Cost.** `enter LEASE` behind a load balancer with no token at all, which worked, is refused.

**Partly undone in 0.6.** What was left ran a command in the wrong workspace, which is worse than a refusal. So [a token no longer counts as evidence](sync-of-other-clusters-mount.md), and behind a load balancer an id needs a server again. A path needs none.

**Whether that had to be.** A review found that it did for as long as lease ids repeat. With shared keys and a silent balancer, the caller's flags, its token and the host's note are the same whichever cluster is behind the address, so `enter` must give both the same answer. A random part in each lease id would keep both promises, and so the refusal is a price of not building that, and no limit of principle.
