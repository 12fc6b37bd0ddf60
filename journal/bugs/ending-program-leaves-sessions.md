# A program that ends leaves sessions behind

**Found by** the independent test of the clients.

**How it showed.** With a host's name in `FORKLOG_URL`, about a third of mini-swe-agent's sessions outlived the program. A worker of `multiprocessing` left its session although it had called `cleanup`.

**Cause.** Python's pools take no work under `atexit`, and names are resolved in one. `cleanup` did not wait, and a worker runs no `atexit`.

**Fix.** The blocking client's loop does such work itself once the main thread has ended. `cleanup` waits, except on the client's own thread. Cleaning up before the pools close would have deleted sessions under threads that were still running.

**Test.** `test_a_program_can_resolve_its_server_as_it_exits`, `test_a_worker_that_cleans_up_leaves_no_session`.
