# `roll_back` never finds a place

**Found by** the independent test of the clients, the independent test of histories, and the independent test that followed the manual as a trainer.

**How it showed.** Every repeat was `Unavailable`: in a cluster that the forks filled, beside a queue of new trials, and after its answer was lost and its new host had died.

**Cause.** The old lease was renewed until the block ended. The call did not queue. And a repeat of its key waited for the host that the first try had chosen.

**Fix.** Once the new session exists, the old one is paused beside the mount, which queues as a running trial's call. To pause first would wait for a frozen host. A repeat takes a new key if the new session's holder has lapsed.

**Cost.** The replaced workspace can no longer be used after `roll_back`.

**Test.** `scenarios/clients/test_roll_backs.py`.
