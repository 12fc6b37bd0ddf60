# `sync` saved nothing in a gVisor sandbox made from `--spec`

**Found by** the independent test of clients.

**How it showed.** By the manual's recipe, `mv old new; mkdir d; sync` exited 0, and was lost with the host.

**Cause.** gVisor's `sync` reaches only file systems in which something is open, and [the fix for `exec`](gvisor-sync-saves-nothing.md) is in forklog's own init.

**Fix.** The recipe's first process keeps the workspace open.

**Test.** None of the project's own, since no code changed. The case passed three times of three with the new recipe. A sandbox that departs from it still has the fault, which `test_sync_saves_in_a_callers_own_gvisor` in `scenarios/test_sandbox_specs.py` shows.

**Cost.** None.

## Why no spec can do it

This is from the source of the release of December 2022. `sync` there calls `fsync` on the handles that its file system has open (`filesystem.Sync` in `pkg/sentry/fsimpl/gofer`), and sends nothing else to the gofer. Only an `open` inside the sandbox, or a restore, makes a handle. Of a bind's options it heeds `ro`, `noatime` and `noexec` and ignores the rest, `sync` and `dirsync` too (`parseMountOptions` in `runsc/boot/vfs.go`). So whatever `cwd`, `env` and `mounts` say, the mount gets the same requests from a program that calls `sync` as from one that does not.

Only a mount that saved before every answer to a gofer could keep the promise. That was not built: it would have to know a gofer by its name, and each change would wait for the store.
