# A command that succeeded on a damaged image was scored

**Found by** the developers, as what [the fix for failed commands](damaged-image-file-fails-command.md) had left.

**How it showed.** After a file of the host's `--image` copy was overwritten, `cat` printed the wrong bytes and exited 0.

**Cause.** To spare a walk of the copy, it was checked only after a command had failed.

**Fix.** It is checked after every command. Commands that end together share a walk.

**Options that lost, and what is left.** An inotify instance in each shim would spare the walk, but root has only 128 by default, and the machine's services need them. It was not built. Damage by the disk itself changes no `stat`, and is still found only when a later lease has the copy read whole. Finding it sooner takes a read of the whole image for each command, or a check of each page as fs-verity makes, and neither was tried.

**Tests.** `test_a_success_on_a_damaged_image_is_not_scored` in `scenarios/outcomes/test_command_damage.py`. `test_damage_by_the_disk_itself_is_not_scored` there is expected to fail.

**Cost.** With an `--image` of 30,000 names, the median `exec true` went from 22 ms to 313 ms, in a debug build on 32 cores with a load of about 100. A review measured release builds under heavy load, with Debian and 100,000 more names. There it went from between 15 and 27 ms to about 1 s. Each shim peaked at 71 MB and kept 33 to 43 MB, against 9 MB. A shim makes one walk at a time and keeps only its hash, so its memory grows with the image and not with its commands. Siblings do not share a walk. A workspace that is an image pays nothing.
