# A new server refused calls that had been queued

**Found by** the independent test of the control plane, and the independent test of operators' tools.

**How it showed.** The server restarted while a host was down. A queued spawn ended `invalid`, and a call for that host `not_found`, seconds before it was back.

**Cause.** Each poll was judged afresh, against the hosts that this server had heard.

**Fix.** That a call can never fit is judged only on arrival. A call for hosts that are down or unheard waits, and holds nothing back.

**Cost.** A queued call also outlasts a limit that is lowered below its size.

**Tests.** `test_a_new_server_lets_a_queued_call_wait_for_its_host` and `test_a_new_server_takes_no_queued_spawn_for_too_large` in `scenarios/queueing/test_absent_hosts.py`.
