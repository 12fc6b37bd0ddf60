# Harbor's uploads reordered files' times

**Found by** the independent test of clients.

**How it showed.** A separate verifier's `make` kept 12 of 20 stale outputs.

**Cause.** `put` keeps no times.

**Fix.** After the `put`, one command sets them with `touch`, in whole seconds. If that fails, the trial has no score. A time in `put` itself would need no tool, but hosts of earlier releases refuse a new field.

**Cost.** One more command for each upload, and the image needs `touch`.

**Test.** `test_an_upload_keeps_the_order_of_times` in `scenarios/adapters/test_harbor_transfers.py`.
