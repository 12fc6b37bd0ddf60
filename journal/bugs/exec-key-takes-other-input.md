# A key with another input gave the first outcome

**Found by** the independent test of clients.

**How it showed.** `echo 2 | forklog exec --key q -- cat` printed the first call's `1`.

**Cause.** Only input inside the `exec` call is in its fingerprint, and the shim takes bytes below its count for a repeat.

**Fix.** The shim keeps a running SHA-256 of a command's input, and answers a repeated `exec` with that, its length and whether it was closed. The client compares its own input before it sends more, and before it gives an outcome. The shim cannot compare, since a repeat's pieces end at other offsets.

The command line prints output meanwhile. Holding that back would hang a caller that writes its next line only after it has read an answer.

**What is left.** Typed input is not compared, since it is new each time. [Two early callers](early-callers-mix-inputs.md) needed another fix.

**Tests.** `test_a_key_with_another_input_is_refused` in `scenarios/commands/test_later_calls.py`, and two in `scenarios/commands/test_second_tries.py`.

**Cost.** All input is hashed once. A repeat waits for as much input as the first call gave.
