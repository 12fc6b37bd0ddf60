# An artifact's directory in `/dev/shm` took a trial's score away

**Found by** a later independent test of clients.

**How it showed.** The agent made an artifact's directory a link into `/dev/shm`, and the trial was `RuntimeRequestError`.

**Cause.** The container had the directory and the saved workspace did not, and the export's `not_found` counted as forklog's failure. A daemon that removed it just before the save would have done the same.

**Fix.** Every download first looks for its directory in the saved position. If only the session is there, the download fails by itself and the trial goes on. Harbor's own provider uses `docker cp`, which cannot copy from `/dev` either. No Docker was run.

**Test.** `test_an_artifact_in_shared_memory_does_not_void_an_agents_zero` in `scenarios/adapters/test_harbor_transfers.py`.

**Wrong guess.** The first fix caught the export's error, and left a file in such a directory as it was.

**Cost.** One more call for each download.
