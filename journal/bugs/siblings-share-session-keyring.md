# Siblings shared their caller's keyring

**Found by** the independent test of commands.

**How it showed.** With a caller that had a session keyring, as logins and services do, one sibling read what another had stored there.

**Cause.** No namespace divides that keyring. It is inherited, even across a change of user.

**Fix.** The filter that guards the terminal also refuses `add_key`, `request_key` and `keyctl`, as Docker's does.

**Test.** `test_it_cannot_read_its_callers_keys` in `scenarios/confinement/test_sandbox_confinement.py`.

**Cost.** Programs in a sandbox cannot use the kernel's keyrings, as Kerberos may for its tickets. `--in-place` still can.

**Options that lost, and what is left.** Joining a new session keyring was the first plan. By the manual pages, that leaves the user's own keyring open to any process that knows its number, and counts against an ordinary user's quota of 200 keys, which a rollout would pass. `/proc/keys` still lists the names of keys.
