# A forwarded upload hides its server's death

**Found by** the second independent test of the clients.

**How it showed.** The servers were killed during SWE-ReX's `upload`. It raised aiohttp's error, and the port's `last_error` was `None`.

**Cause.** A failed write to the server is an `OSError`, and each of those was taken for the caller's doing.

**Fix.** After such a write the stream is read to its end, which tells a service that broke it from a server that has gone. To blame every such write on forklog would have let an agent void its score by killing its service.

**Test.** `test_a_stream_that_a_server_drops_in_an_upload_says_why` in `scenarios/clients/test_unseen_failures.py`.
