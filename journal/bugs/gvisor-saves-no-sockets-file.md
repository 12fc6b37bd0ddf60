# Under gVisor a socket's file was in no save

**Found by** the developers, with [the FIFO's](gvisor-fifo-is-not-saved.md).

**Cause.** By default gVisor keeps the name in its own memory.

**Fix.** With `--host-uds=all` its file server makes the file. Connecting, `chmod`, a peer's credentials and passed descriptors then gave the same results as without the flag. With `--host-uds=create`, `chmod` and `connect` failed with `EPERM`.

**Left.** gVisor still keeps a datagram socket to itself, and no filter can read the address or the type at `bind`.

**Test.** `test_a_listening_sockets_file_is_saved`.

**Cost.** The file server binds by the full path, so `bind` gives `EINVAL` in a directory whose path has over 107 bytes. That server may now also connect to a socket in the workspace, as a program under runc can.
