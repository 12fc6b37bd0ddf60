# `exec` outlasted its time limit and its timeout

**Found by** the developers, and given a case by the independent test of earlier finds.

**How it showed.** On a host that could not read the image, `exec --time-limit 2 --timeout 5` returned after 91 s.

**Cause.** The command's clock began with the command, and nothing bounded what came before.

**Fix.** The container's start has a clock with the command's own timeout, and 120 s for all that is no outage. If that runs out, the key is `interrupted` and its command never runs. A shim or an `--image` that an outage holds up is `unavailable` after 10 s, so the caller's timeout ends the call.

**Test.** `test_exec_returns_when_its_container_cannot_start` in `scenarios/outcomes/test_command_clocks.py`.

**Cost.** None.
