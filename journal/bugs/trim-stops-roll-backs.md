# After a trim, a roll-back refused positions that were still kept

**Found by** a tester of 0.9.

**How it showed.** `trim S --before 1` and then `roll-back LEASE --to S@2` was `trimmed`, although `ls S@2` worked. A trainer that trims would find out when a host died.

**Cause.** A new session starts where the old one did, so that its `diff` is whole. If that start was gone, the call was refused.

**Fix.** The new session is forked from the checkpoint, and its own start is trimmed at once. So its `diff` is `trimmed`, as the old session's was. Its row marks that, since a second roll-back would otherwise find the checkpoint and take it for the true start.

**Test.** `scenarios/sessions/test_roll_backs_after_trims.py`.

**Cost.** None.
