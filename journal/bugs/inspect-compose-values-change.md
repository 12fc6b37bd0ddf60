# Unquoted Compose values changed

**Found by** the independent test of clients.

**How it showed.** `user: 33:33` ran as 2013, and `off` became `false`.

**Cause.** PyYAML follows YAML 1.1.

**Fix.** The loader has Compose's patterns for scalars, which were compared with what `docker-compose config` prints. A date, or a number that Compose writes with an exponent, is refused. The comparison also showed that `shlex` splits a `command` otherwise than Compose, which drops a backslash in double quotes, and whatever follows `&&`. The first is followed, and the second refused.

**Cost.** None.

**Test.** `test_compose_values_stay_as_written` and `test_values_are_those_that_compose_prints` in `scenarios/adapters/test_inspect_scores.py`.
