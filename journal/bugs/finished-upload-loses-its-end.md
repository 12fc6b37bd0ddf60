# An upload lost its end once its caller had gone

**Found by** two independent tests of forwarding.

**How it showed.** A caller sent 0.5 to 12 MB and closed. A service that read after 110 s got only a part.

**Cause.** The probe that [frees closed connections](closed-connections-block-forward.md) fails the stream after a minute. Each hop then gave the next 30 s and closed, a heartbeat reset the closed socket, and the host reset the service's.

**Fix.** The failure follows the bytes, from Python too. The calling end of each hop stays open while heartbeats show that the other has not read that far. A socket whose direction has ended is closed with no reset, so the kernel delivers the rest as it would for a direct connection.

**Test.** `test_an_upload_waits_for_its_service_after_its_caller_has_gone` in `scenarios/sessions/test_forward_endings.py`, with 29 sizes through each client.

**Cost.** An upload that does not fit in the host's socket keeps its place on the server until the service reads it or ends.
