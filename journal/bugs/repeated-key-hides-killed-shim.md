# The repeat of an old key hid a shim's death

**Found by** the independent test of containers.

**How it showed.** After the repeat of a long-finished key, the next command ran in a new container without its daemons, and was scored.

**Cause.** Any inherited key counted as having told the loss, since the file of keys did not say which commands had ended.

**Fix.** The lease's record has each command's start and end. Only a command that was running, or else a new one, tells the loss.

**Test.** `test_the_repeat_of_an_ended_command_hides_no_loss` in `scenarios/outcomes/test_replaced_shims.py`.

**Cost.** Two more writes of 16 bytes for each command.
