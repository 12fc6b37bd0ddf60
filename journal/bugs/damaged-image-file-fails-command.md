# A damaged file of a running container's image was the command's failure

**Found by** the developers, by reading.

**How it showed.** After a file of the host's `--image` copy was overwritten, a command that read it exited 1.

**Cause.** A copy was checked only before a lease's container started.

**Fix.** When a command fails or times out, its shim compares a `stat` of every name with the host's last check, and reads the copy whole if they differ. If it is damaged, that command and all later ones are `interrupted`. A resume unpacks it again.

**Options that lost, and what is left.** A command that succeeded on damaged bytes was not noticed until [a later fix](success-on-damaged-image-is-scored.md).

**Test.** `test_a_damaged_file_of_an_image_is_not_the_commands_doing` in `scenarios/commands/test_command_surroundings.py`.

**Cost.** A walk of the image after each failed command under `--image`. It was not timed.
