# A dangling link made every later `exec` fail

**Found by** the independent test of commands.

**How it showed.** A command left the image's working directory as a link to nowhere. Every `exec` in every fork was then `internal`, whatever its `--cwd`.

**Cause.** The init was started in that directory whenever it was missing, so that the runtime would make it. The runtime cannot make it through a dangling link, and then starts nothing.

**Fix.** The init always starts in `/`. The shim makes the directory itself, within the root, and goes on if it cannot.

**Test.** `test_a_working_directory_that_leads_nowhere_harms_only_commands_in_it` in `scenarios/commands/test_command_starts.py`.

**Cost.** None.

**Options that lost, and what is left.** The independent test also showed this with an `/etc/passwd` that is a directory or has a line of over 64 KiB. That was not tried again, and this change does nothing about it.
