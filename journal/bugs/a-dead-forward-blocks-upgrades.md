# A forwarded connection whose caller was dead refused every upgrade

**Found by** a tester of 0.9.

**How it showed.** A client sent more than the container's program read, and `forward` was killed. 70 s later the host still refused an upgrade in place, and named no lease.

**Cause.** Each node was waiting to pass bytes on, and so never read as far as its caller's end. Its heartbeats to that caller did fail, and nobody looked.

**Fix.** A heartbeat that cannot be sent ends the splice. The other stream is then dropped, since a close would queue behind the same bytes. The refusal names a lease.

**Left.** Heartbeats stop once the program has ended its own side.

**Test.** `test_a_dead_callers_unread_bytes_refuse_no_upgrade`.
