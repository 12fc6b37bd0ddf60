# Under gVisor a socket's file is in no save

**Found by** the developers, with [the FIFO's](gvisor-fifo-is-not-saved.md).

**Cause.** By default gVisor keeps the name in its own memory.

**Open. A fix was landed, and undone.** With `--host-uds=all` its file server makes the file of a socket that listens. Connecting, `chmod`, a peer's credentials and passed descriptors gave the same results as without the flag. But that server binds by the full path, so a relative `bind` gave `EINVAL` in a directory whose path has over 107 bytes, which is just where programs use one. A tester of 0.9 pointed out that this fails and scores working programs, where a fork only lacks a name that nothing listens on. A datagram socket stayed unsaved anyway. With `--host-uds=create`, `chmod` and `connect` failed with `EPERM`. No filter can read the address at `bind`.

**Test.** `test_a_sockets_file_is_saved_or_refused` is an expected failure.
