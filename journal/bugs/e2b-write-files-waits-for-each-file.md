# E2B's `write_files` waits for the store once for each file

**Found by** a tester of 0.9.

**How it showed.** With S3's latency, 2,500 files of one byte raised `ReadTimeout` at the SDK's 60 s, and left 1,810 of them.

**Cause.** The front runs one helper for each part, in turn, and each helper's answer costs a trip to the store.

**Open.** Helpers that ran at once would reorder writes to two names of one file. One helper for the whole form was not tried.

**Test.** `test_an_upload_of_many_files_takes_few_trips` is an expected failure.
