# The death of gVisor's file server was scored as the command's

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** After a signal to `runsc-gofer`, a running command was scored as exit 137, and the next ran in a new container with no word of it.

**Cause.** gVisor exits with 137 both when it loses its file server and after a command's `kill -9 1`.

**Fix.** The shim also hears the file server's exit. The death is the command's only if that is 0.

**Test.** `test_the_death_of_gvisors_file_server_is_not_scored` in `scenarios/outcomes/test_final_clocks.py`, which also checks `kill -9 1`. Only Debian 12's release was run.

**Cost.** None.
