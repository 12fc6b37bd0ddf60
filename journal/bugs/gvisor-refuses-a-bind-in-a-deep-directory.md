# Under gVisor, a relative `bind` in a deep directory fails

**Found by** a tester of 0.9.

**How it showed.** A program changed to a directory over 107 bytes deep, and bound a short name there. That gave `EINVAL`, and the command was scored. It had worked before the files of sockets were saved.

**Cause.** The gofer now binds the socket on the host, by its whole path.

**Open.** We kept the fix that brought it, since without that one a fork silently lacks the file of a socket.

**Test.** `test_a_socket_can_be_bound_in_a_deep_directory` is an expected failure.
