# `enter --spec` showed secrets below a named path

**Found by** the developers.

**How it showed.** With `--share` of the home, another sandbox could read the caller's token file.

**Cause.** The spec had none of the covers that forklog's own sandbox has.

**Fix.** It has a cover for each secret that a named path would show, found by the same rules.

**Test.** `test_a_spec_hides_a_token_below_a_shared_path` in `scenarios/confinement/test_sandbox_specs.py`.

**Cost.** One call to the host, if a path is named.

**Options that lost, and what is left.** Another runtime's cover goes when the secret is replaced, and nothing watches it.
