# Damage to an unrelated base stopped a build

**Found by** the independent test of operators' tools.

**How it showed.** A base had one wrong bit in a file that a context had too. Every build of that context was `corrupt`, and advised a flag that `build` lacks.

**Cause.** The context was imported as any base is, sharing what it could.

**Fix.** Both clients import it unshared. Its steps store their data again anyway, and it is deleted afterwards.

**Test.** `test_damage_to_a_base_with_the_same_file_stops_no_build` in `scenarios/builds/test_troubles.py`.

**Cost.** A context's bytes that some base has are written, where they were read to verify them.
