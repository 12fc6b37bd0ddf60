# `sync` saved nothing in a gVisor sandbox made from `--spec`

**Found by** the independent test of clients.

**How it showed.** By the manual's recipe, `mv old new; mkdir d; sync` exited 0, and was lost with the host.

**Cause.** gVisor's `sync` reaches only file systems in which something is open, and [the fix for `exec`](gvisor-sync-saves-nothing.md) is in forklog's own init.

**Fix.** At first the recipe's first process kept the workspace open, but any sandbox that departed from the recipe still lost its writes. So the manual no longer has one for gVisor, and names `exec`. forklog cannot see which runtime a spec is given to, but the runtime can refuse it. The workspace's bind now has the option `shared`, which runc and crun follow and which gVisor rejects on principle.

**Options that lost.** An option that gVisor merely does not know, such as `rnosuid`, stops the release of 2022, but by their source later ones ignore it.

**What is left.** A caller who gives gVisor the bare path, and not the spec's mount, gets gVisor's `sync`. That saves nothing on ext4 either, by the source below.

**Tests.** `test_a_spec_runs_only_where_sync_saves` in `scenarios/confinement/test_sandbox_specs.py`. `sync_saves_a_workspace_in_which_no_file_is_open` in `crates/cli/tests/remote/gvisor.rs` covers `exec`.

**Cost.** A runtime cuts its container's mounts off from the machine's first, so `shared` shares nothing by default. A container that has a shared `rootfsPropagation` and may mount could now mount over the workspace's directories on the machine.

## Why no spec can make it save

This is from the source of the release of December 2022. `sync` there calls `fsync` on the handles that its file system has open (`filesystem.Sync` in `pkg/sentry/fsimpl/gofer`), and sends nothing else to the gofer. Only an `open` inside the sandbox, or a restore, makes a handle. Of a bind's options it heeds `ro`, `noatime` and `noexec` and ignores the rest, `sync` and `dirsync` too (`parseMountOptions` in `runsc/boot/vfs.go`). So whatever `cwd`, `env` and `mounts` say, the mount gets the same requests from a program that calls `sync` as from one that does not.

Only a mount that saved before every answer to a gofer could keep the promise. That was not built: it would have to know a gofer by its name, and each change would wait for the store.
