# A reload with credentials that the servers refuse ended every mount

**Found by** the third independent test of operators' tools, as a way round [the fix for wrong prefixes](reload-with-no-proof-takes-wrong-prefix.md).

**How it showed.** A host's file named another authority's credentials, or retired ones. The trial passed, the new program could call nobody, and no second reload could put that right, since a reload saves first.

**Cause.** The trial took a refusal for silence, and let silence pass if the store's settings were unchanged.

**Fix.** The directory of the credentials is one of the settings that may change only if a server accepts the trial.

**Test.** `scenarios/nodes/test_reloaded_credentials.py`.

**Cost.** A reload that changes `credentials` is refused while no server of this release answers.
