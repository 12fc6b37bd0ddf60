# One closed shard made every server unready

**Found by** reading, in the independent test of operators' tools.

**How it showed.** With one shard's head damaged, `/readyz` failed although the other shard was served. Under Kubernetes the service `api` would then have no pods.

**Cause.** Readiness demanded a leader for every shard, which no other server could offer either.

**Fix.** A shard that damage has closed does not count, as long as some shard is led. `cluster status`, `doctor` and `shards_leaderless` still show it.

**Test.** `scenarios/nodes/test_readiness.py`. Kubernetes itself was not run.

**Cost.** An alert on the gauge `ready` no longer fires for such damage.
