# An `env_file` gave other values than in Compose

**Found by** the independent test of reports.

**How it showed.** `$NAME` was not filled in, and `${NAME}` was, even in single quotes.

**Cause.** python-dotenv has other rules.

**Fix.** A reader with Compose's rules, compared with what `docker-compose config` prints. It refuses a line that it cannot read.

**Cost.** None.

**Test.** `test_an_env_file_is_read_as_compose_does` and `test_values_are_those_that_compose_prints` in `scenarios/adapters/test_inspect_scores.py`.
