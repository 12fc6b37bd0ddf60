# A killed front's transfers kept their places for an hour

**Found by** a tester of 0.8.

**How it showed.** After 64 downloads, every command in the sandbox failed.

**Cause.** Only the front ended a helper early.

**Fix.** `exec` gained `ends_with_caller`. The host kills such a command once nobody has asked about it for 30 s, and a front asks every 10 s however slow its own caller is.

**Test.** `test_a_killed_fronts_transfers_give_their_places_up`.

**Cost.** A transfer does not outlast an outage of 30 s, which the front already refused.
