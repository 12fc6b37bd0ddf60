# More failures take an exit code away than are promised (open)

**Found by** a comparison of the promises with the page on outcomes. The promise had then been widened to any listed failure, which a review of the manual caught.

**How it shows.** A command is `interrupted`, with its lease live and no outage or damage, after each event below.

| the machine | why no exit code is given |
|---|---|
| kills the container or the sandbox | the command is dead before it has chosen one. To run it again would break "at most once" |
| sends it SIGTERM, or kills one of its processes for the host's memory | it may exit, but nothing says whether it would have exited so undisturbed |
| kills `slirp4netns` | its connections are cut, and its later ones fail. Whether it had any dies with the helper |
| fails a write of a sandbox's layers, or replaces a covered path | it may have read wrong bytes |
| kills the shim | the shim has the only ends of its pipes, its unread output and its clock |

**Why the first four have no fix.** The same promise says that an exit code is the undisturbed one, or none. In each row there are two commands that look alike up to the event and would have ended differently, so none is the only right answer.

**The shim** could be outlived if the host kept copies of the pipes and of the buffers. That moves the same loss to another process, and was not built.

**Test.** `test_a_command_keeps_its_exit_code_when_its_shim_is_killed` in `scenarios/outcomes/test_unheard_losses.py` is the expected failure.
