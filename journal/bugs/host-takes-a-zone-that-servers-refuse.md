# A host took a zone that no server takes

**Found by** the independent test of operators' tools, as a lead.

**How it showed.** A reload accepted a `zone` of over 255 bytes. The server then refused every heartbeat, and showed the host as down.

**Cause.** Only servers checked the names in a heartbeat.

**Fix.** A host makes the same check as it starts, and in `--check`, which is a reload's trial.

**Test.** `test_a_zone_that_no_server_takes_is_refused` in `scenarios/nodes/test_late_edits.py`.

**Cost.** None.
