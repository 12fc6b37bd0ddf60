# A Harbor file artifact lost its mode

**Found by** the independent test of clients.

**How it showed.** 755 became 644, so the verifier could not run it.

**Cause.** `get` gives only bytes.

**Fix.** The download takes the mode and the time from the listing of the saved position.

**Cost.** None.

**Test.** `test_a_file_artifact_keeps_its_mode` in `scenarios/adapters/test_harbor_transfers.py`.
