# A build failed on a file that it never copies

**Found by** the independent test of builds against Docker.

**How it showed.** A growing log in the context failed a build whose only source was `main.py`.

**Cause.** The clients sent all that `.dockerignore` allowed.

**Fix.** `build/plan` gives rules for the sources too. A client drops them if a source is a symlink or leads through one.

**Variables and symlinks.** Those at first still had the whole context read. The plan now fills in each variable that the file's own `ARG` or `ENV` sets, since the later instruction wins over the image. Both clients follow the symlinks that a source meets, with the context as the root, and send only the way and its end.

**An image's variables.** The plan names the images whose variables it lacks. A client reads them with `show-base`, after a pull if need be, and asks again. The name may move before the build reads it, and a wildcard would then silently match nothing. So the build is given the same variables, and is `interrupted` if the image has others.

**What is left.** With a platform, the build chooses between two names by what the cluster has, which the plan cannot see. Both clients would have to repeat that choice, and one that chose wrongly would fail every build, so those still read the whole context. `test_a_source_with_a_platforms_variable_needs_no_other_file` is the expected failure.

**Tests.** `test_only_what_the_steps_name_is_read` in `scenarios/builds/test_contexts.py`, and `scenarios/builds/test_image_variables.py`.

**Cost.** Such a build makes two more calls. Its pull comes before its first step, and shows no note. A registry that fails is tried twice, which took the independent test 82 s against 51.
