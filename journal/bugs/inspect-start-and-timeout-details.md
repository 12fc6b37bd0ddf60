# Three more differences from Inspect's Docker provider

**Found by** a later independent test of clients.

**How it showed.** A command that timed out lost its output. `platform: linux/x86_64` was refused. An entrypoint that ends in an unquoted `exec $@` could not start.

**Cause.** `TimedOut` was passed on as it was, the architecture was compared as written, and the idle command's script had spaces.

**Fix.** It raises `SandboxTimeoutError` with the output, knows the kernel's spellings, and separates the script's words by `${IFS}`.

**Cost.** None.

**Test.** `test_a_timeout_keeps_the_output_so_far` and `test_a_platform_may_have_the_kernels_spelling` and `test_an_entrypoint_may_split_its_arguments` in `scenarios/adapters/test_inspect_sandboxes.py`.
