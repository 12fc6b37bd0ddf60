# A command's own output passed for a cut before its host

**Found by** `test_own_output_on_a_hosts_narrow_link_is_no_outage`, which failed in 2 runs of 48 on a loaded machine.

**How it showed.** A command that only printed had 1.4 or 2.4 s of `outage_seconds`, and so no score. The one log that was kept named `CutHeldCalls`.

**Cause.** It is inferred from that log and the code. A server's probe shares a connection with the output, and waits behind a large answer. The server took that wait for silence, although bytes were arriving. After the last answer the next probe is quick, as it is after a cut. The host did not object, since its pacing keeps the backlog in the socket, and so its link looks clear.

**Fix.** A full packet from the host ends its silence, as an answer does. The silence before that packet is judged as ever, so a real cut still counts.

**Test.** The same scenario, which does not force the race.

**Cost.** While output is arriving, the ends of a cut are known only to within 250 ms.

**The same mistake in the host.** With that fix alone, 2 runs of 24 still failed. The log named `Silent(CallsFrom)`, for 1.0 s, just after pacing began. Pacing drains the link, and on a clear link 1 s of silence is a stall. A host whose paced backlog is advancing now allows for a queue, as one whose reads give way does. The cost is that such a host overlooks the first 2 s of a real silence.

With both fixes it passed 24 runs of 24, which proves little at that rate. Release 0.8 passed 36 of 36.
