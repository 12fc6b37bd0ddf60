# A full pause drops an upload to `/dev/shm` that raced it

**Found by** a tester of 0.9.

**How it showed.** In a sandbox that had run no command, `files.write` and `pause` both succeeded, and the file was gone with no word, in 10 tries of 28.

**Cause.** A host surveys a pause only if the lease has run a background command, and the helpers for files are none.

**Open.** It could survey every pause of a lease that has had any command. That was not tried.

**Test.** None yet.
