# An exception in `.dockerignore` brought back ignored files

**Found by** the independent test of builds against Docker.

**How it showed.** With `**/*.key` and then `!config`, `config/prod.key` was copied. BuildKit leaves it out.

**Cause.** Each rule matched all that is below its match, as Docker's manual suggests. In `moby/patternmatcher`, an exception passes down from a directory only if it changed that directory's answer.

**Fix.** The filter decides name by name in that way. `build/plan` gives lists of parts in place of regular expressions, which cannot say that.

**A wrong first try.** That library's walk treats ignoring rules in the same way, and a faithful copy kept `docs/drafts/c.md` under `docs`, `!docs/**/*.md` and `**/draft*`. By its source, BuildKit's `fsutil` lists that file but refuses to open it. So here a rule that ignores always passes down.

**Test.** `test_an_ignore_file_means_what_it_does_to_buildkit` in `scenarios/builds/test_contexts.py`. It runs one table through both clients and the server. `crates/control/build/tests/fuzz.rs` compares the filter with a plain matcher.

**Cost.** The Python client of 0.6.0 cannot read the new rules, and fails on a context that has a `.dockerignore`.
