# A refused command fixed its lease's image

**Found by** the independent test of containers.

**How it showed.** The corrected command got "another image".

**Cause.** The host gives the lease its image before the shim checks the command, which needs that image's users.

**Fix.** When a command names another image, the host asks the shim to drop the first. The shim does so if every command so far was refused and no service has started: it ends the container, takes the layer away and notes that in the lease's record. A lease's calls take turns at this on the host, and are not cancelled half way, so that the shim never gets one image's settings with another's files.

**Option that lost,** by reasoning. The host could look the user up before it gives the image, but only a container can tell whether a `--cwd` can be entered.

**A wrong guess.** A command can lose its image to another just before it starts, and is then told to try again. The host first took every `not_found` of the shim's for that, and so hid the recorded refusal of a late copy. An existing test caught it.

**What is left.** A shim that has replaced a killed one drops no image, since it does not know which commands were refused.

**Tests.** `test_a_refused_command_fixes_no_image` in `scenarios/commands/test_container_files.py`, and `test_only_a_command_that_runs_fixes_the_image` in `scenarios/commands/test_second_tries.py`.

**Cost.** The family keeps its pin on the dropped image.
