# Calls that were passed on had no bound in bytes

**Found by** reading the code of 0.8.

**How it showed.** It never did. A leader bounded its own appends to 128 MiB, but would hold 20,000 that other servers had passed on.

**Cause.** The bound went by the call's name, and a call that is passed on has another.

**Fix.** Those calls have a bound of the same size. Small ones are still not counted.

**Test.** `calls_that_are_passed_on_have_the_same_bound`.

**Cost.** None below the bound.
