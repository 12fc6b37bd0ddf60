# A linked home put memory over a part of the workspace

**Found by** the independent test of commands.

**How it showed.** A later command's `HOME` led into the workspace through a symlink. Its `.cache` was then covered with a `tmpfs` for every command: saved files vanished, and synced writes were in no session.

**Cause.** The test for a home in the workspace came before links were resolved, and the cache's own name was not tested at all.

**Fix.** Both real names are tested. Nor is a cache covered that has a mount below it, which could be the workspace or a shared path.

**Test.** `no_later_home_puts_memory_over_a_part_of_the_workspace` in `crates/cli/tests/commands/named_paths.rs`.

**Cost.** None.
