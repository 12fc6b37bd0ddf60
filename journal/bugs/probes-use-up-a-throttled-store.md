# A server's probes use up a throttled store

**Open.** No fix has been tried.

**Found by** an independent test, and repeated with `cluster faults --requests-per-second`.

**How it showed.** A host was killed while the store took 5, 10 or 20 requests a second. In five runs of six, no `sync` or `resume` had ended its lease after 45 s.

**Cause.** While the log's requests fail, `keep_membership` starts a read of the roster and two probes every 250 ms, and the earlier ones go on retrying. Those requests keep the store refusing, and so keep the log failing. At a limit of 10, a proxy counted over 2,600 of them in 26 s. With a live host and the same limit, 30 syncs of 30 succeeded.

**What might work.** One probe at a time, at a falling rate. Shorter retries cannot do, since the first tries alone are 12 a second. But the failure detector counts ticks since the last good probe, so fewer probes could again [drop healthy servers](throttled-writes-drop-healthy-servers.md), and it must change with them.

**Test.** `test_a_dead_hosts_lease_lapses_on_a_throttled_store` in `scenarios/stores/test_throttled_stores.py` is an expected failure. The first refusal comes by chance, so the test forces it with a lower limit at first.
