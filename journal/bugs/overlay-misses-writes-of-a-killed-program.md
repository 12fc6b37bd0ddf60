# Saves missed the asynchronous writes of a killed program

**Found by** a tester of 0.8.

**How it showed.** A save began while a dying program's direct writes were under way. The container later read them, but no sync or pause ever had them.

**Cause.** A cut went without a freeze unless some process had an AIO ring among its mappings. Linux takes the ring away before it waits for the requests, at an exit and in `io_destroy`, and a program can unmap it too.

**Fix.** The host counts `io_submit`, and a lease that has ever made that call is frozen for each cut. [The design](../overlay-unmarked-calls.md) has the options.

**Test.** `test_a_write_that_outlasts_its_program_is_saved` in `scenarios/overlay/test_unmarked_calls.py`.

**Cost.** Such a lease is also frozen after that program has gone.
