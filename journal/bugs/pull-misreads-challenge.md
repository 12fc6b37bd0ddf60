# `pull` misread a registry's challenge

**Found by** comparing it with distribution's token specification, on a mock.

**How it showed.** A public image was `denied` if the registry knew its repository by another name, or gave its `Bearer` challenge on a second `WWW-Authenticate` line.

**Fix.** Every line is read, and the token is asked for with the scopes that the challenge names. The exception is the reply to `/v2/`, which knows of no repository. If a scope there were followed, a token service could refuse it and so fail a pull that works today.

**Test.** `test_a_pull_follows_the_whole_challenge` in `scenarios/transfers/test_registry_logins.py`.

**Cost.** None.
