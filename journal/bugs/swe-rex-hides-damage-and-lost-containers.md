# SWE-ReX hides damage and lost containers

**Found by** a later independent test of the clients.

**How it showed.** A read of damaged data gave exit code 1. After the shim was killed, a test for the agent's daemon failed in a new container. Neither raised anything.

**Cause.** A host tells of both only in a command's outcome, and this adapter ran none after its start.

**Fix.** An empty command follows each of SWE-ReX's calls.

**Cost.** That command, for each call.

**Test.** `test_swe_rex_raises_damage_in_the_store`, `test_swe_rex_raises_the_death_of_its_shim`.
