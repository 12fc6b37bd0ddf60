# Directories that a step made ignored a setgid parent

**Found by** the independent test of builds against Docker.

**How it showed.** Below mode 2775 and group 50, `WORKDIR` and `COPY` made 755 and group 0.

**Cause.** The editor does what `mkdir` would, and lacked that rule.

**Fix.** They inherit the bit, and the group unless `--chown` or a `USER` gives one.

**Test.** `test_a_form_gives_buildkits_files` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** None.
