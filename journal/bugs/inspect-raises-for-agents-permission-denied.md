# A script's exit 126 ended an Inspect evaluation

**Found by** the independent test of clients.

**How it showed.** `bash -c ./solve.sh`, of a script that was not executable, raised `PermissionError`.

**Cause.** The provider looked for the program's name in the message, and a shell names itself.

**Fix.** It raises only if all of the output is the host's line for a program that it may not start. Inspect's Docker provider goes by its runtime's line in the same way.

**Cost.** None.

**Test.** `test_a_shells_exit_126_is_its_outcome` and `test_a_program_that_may_not_be_run_raises_as_under_docker` in `scenarios/adapters/test_inspect_scores.py`.
