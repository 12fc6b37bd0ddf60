# A refused command fixes its lease's image

**Found by** the independent test of containers.

**How it showed.** The corrected command got "another image".

**Cause.** The host gives the lease its image before the shim checks the command, which needs that image's users.

**Still open.** No fix was built. The host, the shim and the lease's record would all have to let go of an image until a command has started.

**Test.** `test_a_refused_command_fixes_no_image` in `scenarios/commands/test_container_files.py` is an expected failure.
