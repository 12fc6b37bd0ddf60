# Under gVisor, a `/tmp` that is a link was not saved

**Found by** the independent test of commands.

**How it showed.** In an image whose `/tmp` leads to an empty directory, a file that was written and synced there was in no session.

**Cause.** gVisor covers an empty `/tmp` with its own memory unless the bundle lists a mount at that name. The host lists a bind for that reason, but passed over a link.

**Fix.** Where `/tmp` is no plain directory, the bundle lists a mount of a type that gVisor does not know. gVisor counts it, and makes nothing.

**Test.** `a_tmp_that_is_a_link_is_saved` in `crates/cli/tests/remote/gvisor.rs`.

**Cost.** None.

**Options that lost, and what is left.** Binding the link's target was not tried: as far as we know gVisor's source, it renames a bind after the target before it looks for `/tmp`. A placeholder file would change the workspace. The fix rests on gVisor ignoring an unknown type; a release that refused it would fail to start such a container, and lose nothing.
