# `roll_back` hangs at a team's limit, or gives its place away

**Found by** a review of the queue, with scripts that cut a host off and filled a cluster.

**How it showed.** At a team's limit, a `roll_back` still waited 87 s after the cut of its child's host had healed. With no fault at all, another team's waiting fork took the child's place, and the `roll_back` still waited after 75 s.

**Cause.** The client paused the old lease and queued for a new one, in separate calls. The pause was tried once, and a place that it freed went to whoever was first.

**Fix.** [One transaction](../rolling-back.md) ends the lease and hands its place on. It needs nothing of the old host.

**Tests.** `test_a_roll_back_hands_its_place_on` and `test_a_roll_back_needs_nothing_of_the_host_that_it_leaves` in `scenarios/queueing/test_kept_places.py`.
