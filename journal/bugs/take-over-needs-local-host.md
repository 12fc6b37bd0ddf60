# `take_over` failed on a trainer's machine

**Found by** a later independent test of clients.

**How it showed.** With no `host`, it raised `NotFound` where no host runs.

**Cause.** It asked for this machine, as `resume` does.

**Fix.** It then asks for any host.

**Cost.** None.

**Test.** `test_take_over_works_from_another_machine` in `scenarios/clients/test_trainer_recovery.py`.
