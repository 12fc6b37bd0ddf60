# A sealed container's first datagram got no answer

**Found by** running the container scenarios on sealed sessions.

**How it showed.** A command sent a UDP datagram within a second of its container's start. It arrived, and the answer never did. After `sleep 1`, or in an open session, it worked. A name lookup at that moment would have waited for its resolver's timeout.

**Cause.** We inferred it, and the fix bears it out. slirp4netns reads its clock after each round of its loop, and a round ends with a frame or after a second. A flow that the very first frame opens is dated from zero, and expires at once. In an open session the first frame is an ARP request. A sealed container has its neighbours' addresses fixed, so that no held ARP can time out, and its first frame was the datagram.

**Fix.** The shim first sends the helper an Ethernet header of no protocol.

**Test.** `test_a_sealed_containers_first_datagram_is_answered`.

**Cost.** One system call for each container.
