# A build failed on a file that it never copies

**Found by** the independent test of builds against Docker.

**How it showed.** A growing log in the context failed a build whose only source was `main.py`.

**Cause.** The clients sent all that `.dockerignore` allowed.

**Fix.** `build/plan` gives rules for the sources too. A client drops them if a source is a symlink or leads through one.

**Variables and symlinks.** Those at first still had the whole context read. The plan now fills in each variable that the file's own `ARG` or `ENV` sets, since the later instruction wins over the image. Both clients follow the symlinks that a source meets, with the context as the root, and send only the way and its end.

**What is left.** A variable that only the image can supply still has the whole context read. The plan could open an image that the cluster has, but its name may move before the build reads it, and the build would then silently lack what a wildcard should match. An image that has yet to be pulled cannot be opened at all. The cure is for the build to ask for its context after its `FROM`s, which is another protocol. `test_a_source_with_an_images_variable_needs_no_other_file` is the expected failure.

**Test.** `test_only_what_the_steps_name_is_read` in `scenarios/builds/test_contexts.py`.

**Cost.** None.
