# A host's greeting could overflow after it had passed its check

**Found by** reading, while deleting the greeting's second message.

**How it showed.** A host sent the paths that sandboxes must hide in two messages of at most 32 KiB, and checked only the size of the second. With about 8,000 characters of real names in the first, it started, and could greet nobody. Without a greeting no sandbox or shim starts. We saw only that the check passed, and started no such host.

**Cause.** The first message was what callers of 0.4 read. The check was written for `--hide`, whose names as given are in the second.

**Fix.** There is one message, and the function that makes it is the check.

**Test.** `paths_that_no_greeting_could_hold_are_refused` in `crates/hosting/exec/src/registry.rs`.
