# `diff -p` passed over settings that a repository includes

Found by the independent test of clients. `core.autocrlf` was set in a tracked file that `.git/config` included,
and the patch had CRLF where git records LF. Under `core.symlinks=false` it also turned a link into a file.

## Cause

It read only `config` and `config.worktree`, and not that setting.

## Fix

It follows `include.path` where that is relative and stays in the workspace, and keeps the mode of a staged
link. `includeIf` depends on where the workspace is mounted, so it plays no part.

## Test

`a_patch_follows_the_settings_that_a_repository_includes` in `crates/cli/tests/patches.rs`.

## Cost

None.
