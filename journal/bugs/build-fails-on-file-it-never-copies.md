# A build failed on a file that it never copies

**Found by** the independent test of builds against Docker.

**How it showed.** A growing log in the context failed a build whose only source was `main.py`.

**Cause.** The clients sent all that `.dockerignore` allowed.

**Fix.** `build/plan` gives rules for the sources too. A client drops them if a source is a symlink or leads through one.

**What is left.** With such a symlink, or a variable in a source, the whole context is still read. A variable may come from the image, which the plan does not open.

**Test.** `test_only_what_the_steps_name_is_read` in `scenarios/builds/test_contexts.py`.

**Cost.** None.
