# A timeout was scored although a frozen server had held the output up

**Found by** `test_a_brief_freeze_of_a_callers_server_times_out_no_command_that_it_holds_up`, which failed four times in five on a loaded machine.

**Cause.** A client knew that a command's output had filled up only by one answer of 512 KiB after a silence. But the answer that the frozen server held may have left the host with part of the output. From 256 KiB on the client then opens a stream, and never gets such an answer.

**Fix.** Both clients count all that a stream has brought since their first silence, however it arrives.

**Test.** That test's case `split` forces the race.
