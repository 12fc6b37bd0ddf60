# After Ctrl-C, the blocking client's command ran on

**Found by** a later independent test of clients.

**How it showed.** The script exited, and its command went on writing.

**Cause.** The kill is sent by the client's thread, for which nothing waited.

**Fix.** An interrupted call waits up to 30 s for its clean-up.

**Cost.** In an outage, it takes a second Ctrl-C to leave at once.

**Test.** `test_ctrl_c_kills_the_blocking_clients_command` in `scenarios/clients/test_trainer_recovery.py`.
