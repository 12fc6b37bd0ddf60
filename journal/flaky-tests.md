# Tests that fail by chance

A test that fails now and then is a bug in the system or in the test, so nothing retries one. To find them, every test binary was run again and again in random order: several suites at once on a machine that was already overloaded, and once more pinned to two cores.

## Pausing twice from inside a mount

`a_mount_is_named_by_any_path_in_it` runs `forklog pause; forklog pause` in a mount. It failed once, on two cores: the second command said that `.` is not in a forklog mount.

A mount that ends is renamed to `.unleased-N` before the pause returns, and unmounted a moment later. The client knew two states of its working directory: live, when the mount tells its lease, and unmounted, when `$PWD` does. In between, the directory exists, tells nothing and has no lease in its name.

Unmounting before the pause returns would put the kernel's clean-up in every pause. Trusting `$PWD` whenever `.` tells nothing could pause another lease, since a program that changes directory need not update it. So the client trusts `$PWD` in this one further state, which it knows by the name. A new test stages that state, so that it is checked on every run.
