# A sealed command's long save failed `services`

**Found by** an independent test of sealed sessions.

**How it showed.** On a healthy store behind a link of 2 MB/s, a command wrote 120 MB and synced it. `services` and `processes` were then `unavailable` after their 30 s, where an open session answered at once. The adapters follow an entrypoint with `services` and count that as a disturbance, so an agent could have voided its own 0.

**Cause.** Every answer waits at the output gate for the whole save. Only a command's polls were told to ask again while it advanced.

**Fix.** These two are polls as well, and their answer for no news says `pending`. A `revision` of 0 would not do, since a call with `defer` also gets that from a lease whose services have not started, and would have read it as a lease with no loss.

**Test.** `scenarios/sealed/test_long_saves.py`.

**Cost.** A caller of `processes` over HTTP must look at one more field.
