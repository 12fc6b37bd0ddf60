# The proof of the store let a live host's leases lapse

**Found by** an independent review of the fix in [host-left-on-old-bucket](host-left-on-old-bucket.md), which caused it.

**How it showed.** One host could not reach the store for 12 s, and its server was restarted meanwhile. A plain `resume` on another host took its session, and its waiting writes were lost.

**Cause.** The host could neither write its own proof nor read the new server's. So its heartbeats and the server's probes both failed, and it looked dead.

**Fix.** A probe needs no proof. It changes nothing on the host, and a lease lapses only if its host does not claim it when probed. Every call that saves, ends or starts a lease still needs the proof.

**Test.** `test_a_host_without_the_store_keeps_its_leases_under_a_new_server` in `scenarios/stores/test_other_stores.py`.

**Cost.** In a restore drill, a session that the original still has mounted stays `held` until it is taken over.
