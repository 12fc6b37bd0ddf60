# A service that a command had broken refused every later command

**Found by** the independent test of containers.

**How it showed.** After `exec --no-services` had removed a file that a service needs, every plain command was `invalid`.

**Cause.** Whether the files were still the base's was fixed at the shim's start.

**Fix.** A command or a `put` before the services start ends their trial. The adapters prepare with such commands and then bring their entrypoint in a call of `services`, so a call that brings a service keeps the trial.

**Test.** `test_a_service_that_a_caller_has_broken_refuses_nothing` in `scenarios/outcomes/test_replaced_shims.py`.

**Cost.** None.
