# Under gVisor, `sync` saved nothing

**Found by** the independent test of commands.

**How it showed.** Under `--image`, `mv; rm; mkdir; sync` exited 0, the host was killed, and the resume had none of it.

**Cause.** gVisor does not pass `sync` on. It calls `fsync` on the files that it has open, and had none in the workspace.

**Fix.** Under gVisor the init keeps the workspace's top directory open. An `fsync` of anything saves the whole mount.

**Test.** `sync_saves_a_workspace_in_which_no_file_is_open` in `crates/cli/tests/remote/gvisor.rs`.

**Cost.** A descriptor. `sync` under gVisor now waits for a save, as it should.

**Options that lost, and what is left.** Only the release of December 2022 was tried.
