# A server's restart hid the call that it had just let in

**Found by** the simulation of the queue, in one of 50 seeds of failovers and cold starts.

**How it showed.** Four starts of 4 filled all 16 places, and waited for their verifiers for ever.

**Cause.** A server let a call in, and restarted 44 ms later, before its next report. Its first report as a new process had an empty line, so the others forgot the call. Its shard's old counts stood for another second. The new process also let a start in, by heartbeats that did not list the leases yet.

**Fix.** The calls that a leader had chosen or promised count with its last counts, until a successor has counted the shard. In its first 4 s, a server lets no waiting start in while a shard is uncounted.

**Tests.** `a_call_counts_although_its_server_restarts_before_reporting_it` in `sim/sharing` forces the first part. Only that seed showed the second.
