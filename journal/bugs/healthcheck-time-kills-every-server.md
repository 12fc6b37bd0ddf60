# One time in a Dockerfile aborted every server

**Found by** the independent test of stress and bad input.

**How it showed.** A dry run with `HEALTHCHECK --interval=18446744073709551615s1000ms` aborted each server in turn, as the client went on to the next. `--ttl` and `--older-than` aborted the command line.

**Cause.** `humantime` 2.4.0, the newest, carries nanoseconds into seconds only above 10^9. At exactly 10^9 it leaves that to `Duration::new`, which panics if the seconds are full.

**Fix.** `forklog_core::parse_duration` gives it one term at a time, which cannot reach that sum, and adds the terms with a check. All five callers use that.

**What was rejected.** Another library, since it would change which spellings the flags take.

**Tests.** Those beside the function, of which one compares it with `humantime` on other texts, and a line of `test_what_would_not_be_followed_is_refused_before_any_step`.

**Cost.** None.
