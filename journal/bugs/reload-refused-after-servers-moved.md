# A host cannot be reloaded once all its servers have moved and its keys have changed (open)

**Found by** the independent test of the fixes to leases and saves. [The rule of a host's own servers](reload-moves-live-mounts-to-a-drill.md) brought it in.

**How it shows.** The only server is replaced at a new address, and the host's file of store keys has changed since its start. A reload with the new `servers` is refused, so its saves go on waiting.

**Cause.** Changed settings need a proof, and only the old addresses may give one. The first fix assumed that two reloads would do, but keys change under a running host with no reload.

**What was done.** Nothing yet. New seeds could vouch if the store's address is unchanged. Until then, start a server at an old address.

**Test.** The expected failure in `scenarios/nodes/test_reloads_onto_other_clusters.py`.
