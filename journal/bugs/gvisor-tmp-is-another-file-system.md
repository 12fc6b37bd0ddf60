# Under gVisor, `/tmp` was another file system

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** A `rename` out of it gave `EXDEV`. Over an `--image`, filling it killed the container.

**Cause.** gVisor covers an empty `/tmp` with its own memory unless the bundle has a mount there. An image's own root got a bind, and an `--image` nothing.

**Fix.** Both get a mount of a type that gVisor does not know, which it counts and does not make. The bind is deleted.

**Test.** `test_gvisors_tmp_is_part_of_the_root` in `scenarios/commands/test_container_files.py`.

**Cost.** None.
