# A client of 0.6 cannot build a context that has a `.dockerignore`

**Found by** the independent test of the fixes. It is a known break, with an upgrade step.

**How it shows.** Python raises `KeyError: 'pattern'`, and the command line says that a field is missing.

**Cause.** [The fix for exceptions](dockerignore-exception-brings-back-secrets.md) changed the rules in the answer of `build/plan`.

**What was rejected.** Giving such clients no rules. Their builds would be right, since the server filters again, but they would silently upload what the user had ignored. Keeping the old rules would keep the wrong ones, and those clients would go on leaving out files that Docker keeps.

**Test.** None, since the suite has no older client.
