# mini-swe-agent's commands lack some variables

**Found by** the independent test of the clients.

**How it showed.** `discovery.type` and `build-mode` never reached a command.

**Cause.** The streams are joined by `/bin/sh`, and dash drops such names.

**Fix.** `env` gives them again after that shell.

**Test.** `test_mini_swe_agent_passes_variables_that_dash_drops`.
