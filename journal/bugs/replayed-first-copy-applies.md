# A refused call applied when its first copy was sent again

**Found by** the simulation, at seed 13 of `d0916fa`, once it had begun to send answered calls again.

**How it showed.** A `create` was told that there was no such base. The call between two servers that had carried it arrived again a second later, after the import, and made a session that nobody was given.

**Cause.** A leader records a refusal only for a copy whose number is above 0, since the client then says that there are others. The simulation means to replay only calls that succeeded, but a refusal that is passed on is a success to the transport.

**What is left.** It is open, and no fix has been tried. Recording every refusal would close it, at a commit for each. The simulation was left as it is. Its 320 seeds pass on later commits only because their timing differs, so any change may bring this failure back.

**Test.** `test_a_replayed_first_copy_is_refused_again` in `scenarios/test_replayed_refusals.py` is the expected failure.
