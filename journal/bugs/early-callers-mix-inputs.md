# Two early callers of one key mixed their inputs

**Found by** the independent test of [the comparison of inputs](exec-key-takes-other-input.md).

**How it showed.** Two calls of `exec --key k -- cat` started before either had input. The command read the start of one and the rest of the other, and both exited with 0.

**Cause.** A caller compared inputs only in the answer to `exec`. After that, the shim took any bytes below its count for a repeat.

**Fix.** A caller with a key of its user's choosing marks its writes `exact`. The shim takes such a write only at the very end of an open input, and otherwise answers with the input's hash. So nobody adds a byte without having compared all the earlier ones. The hash also comes with the outcome, since the second caller may not have written at all by then.

Keys that the client makes up are not shared, so their calls are as before.

**Tests.** `test_two_early_callers_cannot_mix_their_inputs` and the two after it in `scenarios/commands/test_second_tries.py`.

**Cost.** The command line hashes its input too. The second caller gets its outcome only once its own input has come.
