# A client past its rate lost its mounts

**Found by** a later independent test of clients.

**How it showed.** Its mounts with a `ttl` were paused as expired.

**Cause.** Renewals shared the token's allowance with calls that retry far more eagerly.

**Fix.** They have an allowance of their own. Having the client hold its other calls back would not have helped processes that share a token.

**Cost.** A token may make twice its rate in calls, if half are renewals.

**Test.** `test_a_rate_limit_spares_renewals` in `scenarios/clients/test_trainer_recovery.py`.
