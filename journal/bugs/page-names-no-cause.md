# The status page did not say why a cluster was not ready

**Found by** the independent test of the status page, in a real browser.

**How it showed.** With the store frozen it blamed the server, or said only "Not ready". A damaged shard had just "no leader". With every host draining it said "Ready".

**Cause.** The summary showed one bit, which covers only servers. A family's graph, which needs the store, held up the same loop. The page ignored a shard's `damage`, and the API told neither of a lost store nor of how many hosts take sessions.

**Fix.** `cluster/status` has `lost_store`, and the overview has `hosts.ready`. The summary names the first cause, and each damaged shard's message is shown. Counting ready hosts in the page was rejected, since it is sent only 100 of them.

**Test.** `test_the_page_names_a_frozen_store`, `test_the_page_names_the_damage_that_closed_a_shard` and `test_the_page_is_not_ready_while_no_host_takes_sessions`, in `scenarios/nodes/test_page_in_trouble.py`.
