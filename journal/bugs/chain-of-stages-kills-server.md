# A chain of stages used up a server's memory

**Found by** the independent test of stress and bad input.

**How it showed.** A `SHELL` of 165,000 words and 990 stages killed it at 3.8 GiB.

**Cause.** Every finished stage kept a copy of its settings and variables.

**Fix.** A stage reads its settings from its first base. A finished one keeps only its `ARG`s, only if another goes on from it, and within 1 MiB for all.

**Test.** `test_too_much_is_refused_with_its_line` in `scenarios/builds/test_bounds.py`.

**Cost.** None.
