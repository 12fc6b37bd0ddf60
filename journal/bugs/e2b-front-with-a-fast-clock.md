# A front whose clock was ahead ended other fronts' sandboxes

**Found by** a tester of 0.8, by reading.

**How it showed.** With its clock an hour ahead, a front deleted every sandbox that had less than an hour left.

**Cause.** Each front enforced all deadlines by its own clock.

**Fix.** Fronts learn a server's time from `notices`, which they ask for each second. A deadline is set by the later clock and enforced by the earlier.

**Test.** `test_a_front_whose_clock_is_ahead_ends_no_sandbox_early`.

**Cost.** A wrong clock lengthens lives by its error. An idle front now asks for notices too, which costs the store nothing.
