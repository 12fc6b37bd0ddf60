# A caller's own pause passed for a drain's

**Found by** a tester of 0.8, by reading.

**How it showed.** It was not seen in a run. Any pause on a draining host had the cause `drained`, so a client that moves by itself could bring back a session that somebody had meant to stop.

**Cause.** `drain --pause` sent ordinary pauses, so the host could not tell the two apart.

**Fix.** A pause is the drain's only once its deadline has passed, or the host is stopping. `drain --pause` sets a deadline of now. A command line of 0.8 does not, so its `--pause` gives the cause `paused`.

**Test.** `a_lease_that_was_meant_to_end_stays_ended`, in `sim/moves`.

**Cost.** None.
