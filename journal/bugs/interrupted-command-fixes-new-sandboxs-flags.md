# A command that did not run chose the flags of the next sandbox

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** After a sandbox was killed, and one command told so, a repeat of the lease's first command with its `--share` was `invalid`.

**Cause.** `Sandbox::open` made the new sandbox first, and looked for the old one's trace afterwards.

**Fix.** It looks first, and makes none for the command that it interrupts.

**Test.** `test_an_interrupted_command_chooses_nothing_for_the_next_sandbox` in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** None.
