# Under gVisor, a relative `bind` in a deep directory fails

**Found by** a tester of 0.9.

**How it showed.** A program changed to a directory over 107 bytes deep, and bound a short name there. That gave `EINVAL`, and the command was scored. It had worked before the files of sockets were saved.

**Cause.** The gofer then bound the socket on the host, by its whole path.

**Fix.** [The change that brought it](gvisor-saves-no-sockets-file.md) was undone.

**Test.** None is kept.
