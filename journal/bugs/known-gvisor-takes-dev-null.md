# A host with gVisor gave the machine's `/dev/null` away

**Found by** the developers, and explained by the independent test of commands.

**How it showed.** After a host had started with `--runtime runsc`, `/dev/null` belonged to user 65534.

**Cause.** gVisor gives its standard streams to the user that its sandbox runs as. The host handed it `/dev/null` as the trial's input, and as each container's output. The change had been taken for gVisor's own doing.

**Fix.** The trial gets a closed pipe, and a container's output goes to the memory file that takes its errors.

**Test.** `the_machines_null_device_keeps_its_owner` in `crates/cli/tests/remote/gvisor.rs`, on a device of its own.

**Cost.** None. A machine that was affected needs `chown 0:0 /dev/null` or a reboot.

## It came back in full runs of CI

**Cause.** A test, and not the host. `test_sync_saves_in_a_callers_own_gvisor` starts `runsc` itself, in a mount namespace with a null device of its own. But the harness had opened the machine's as its input, before entering that namespace. Run alone beside a private `/dev/null`, that test left it owned by 65534, and the other scenarios with gVisor did not.

**Fix.** Whatever a scenario starts reads from a null device that its scene has made. `test_gvisor_never_gets_the_real_null_device` checks that.
