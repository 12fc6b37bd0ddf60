# Health checks fail tasks that Docker would start

**Found by** the independent tests of containers and of the clients.

**How it showed.** A probe that hung until its service was ready was given up before Docker's last try would have begun. mini-swe-agent could not start an image whose check tests the server in its `CMD`.

**Cause.** The deadline left out the probes' own time. And `docker run`, unlike Compose, waits for no check.

**Fix.** Each interval also counts the longest probe so far. mini-swe-agent and SWE-ReX run no check.

**Test.** `test_a_health_check_gets_as_long_as_under_docker`, `test_mini_swe_agent_heeds_no_health_check`.
