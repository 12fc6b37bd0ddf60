# A host could not be reloaded once all its servers had moved and its keys had changed

**Found by** the independent test of the fixes to leases and saves. [The rule of a host's own servers](reload-moves-live-mounts-to-a-drill.md) brought it in.

**How it showed.** The only server was replaced at a new address, and the host's file of store keys had changed since its start. A reload with the new `servers` was refused, so its saves went on waiting.

**Cause.** Changed settings need a proof, and only the old addresses could give one. The first fix assumed that two reloads would do, but keys change under a running host with no reload.

**Fix.** The running program also tells the trial its store's address. If that is unchanged and no member answers, a new seed may vouch. A copy lies at another address, which is how servers tell it too. A member that answers and fails the proof still overrules every seed.

**Test.** `test_a_host_with_new_keys_can_be_told_of_servers_that_moved` in `scenarios/nodes/test_reloads_onto_other_clusters.py`. The test before it guards the rule.

**A second fix.** An independent test found that the first helped only a host with nothing unsaved. The old program must save before it hands over, and knew only the old addresses. The trial now names the seed that vouched, and the old program adds just that one. It proves its own store to it, as to any server. The last test in that file shows it.

**Cost.** Such a trial first waits up to 5 s for the old members.
