# An Inspect sample that asked for no network got one

**Found by** the independent tests of clients and of our own reports.

**How it showed.** With `networks: {default: {internal: true}}` the sample reached the outside, and was scored.

**Cause.** Only the service's keys were checked. A service that names no network joins the file's `default`.

**Fix.** An internal default network is `none`. Its other keys are refused, but for the bridge driver and those that no command can notice. Other
networks need no rule, since a service that names one is refused already.

**Cost.** A file that sets, say, `ipam` on its default network is now refused.

**Test.** `test_an_internal_network_reaches_nothing_and_an_unknown_one_is_refused` in `python/tests/inspect_checks.py`.
