# A frozen host failed a sealed command's request, which was scored

**Found by** a tester of 0.8.

**How it showed.** The host stood still for 1.7 s, a request with a timeout of 1.1 s failed, and the command exited 1. It had made no sync call.

**Cause.** Every batch of frames waits in the shim for the host's answer. Only the host timed held traffic, and a frozen one has not read the question.

**Fix.** The shim notes each wait of a second or more. A command is `interrupted` if one falls between two readings of its clock that have a stall between them. So the host still judges the cause, and a program's own long save voids nothing. Counting every standstill for every networked lease was simpler, but would have killed commands that sent nothing.

**Test.** `test_a_frozen_host_interrupts_a_command_whose_frames_it_holds`, and its opposite beside it.

**Cost.** Two readings of the clock for each batch of frames.
