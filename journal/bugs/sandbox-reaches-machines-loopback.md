# A sandbox reached its machine's loopback

**Found by** the independent test of local sandboxes.

**How it showed.** A command of `nobody` set `SO_BINDTODEVICE` to `tap0` and sent to 127.0.0.1. A listener on the machine's loopback got the datagram, and another accepted a connection.

**Cause.** The guard passed all of 127/8, and every family but IPv4, in the belief that `--disable-host-loopback` closed the loopback. libslirp's `sotranslate_out4` closes only the gateway's address and the broadcast. Routes kept ordinary sockets away, and a bound socket passes over routes. Containers have a packet filter, and sandboxes have none. By reading, the clouds' metadata addresses were as open.

**Fix.** The guard has one ordered list: the resolvers' port 53 is open, the networks that the container's filter never passes are closed, and the listed networks are open. Anything else must be IPv4 and lead away from the machine. Only deleting the test for 127 would have left the loopback open to a list such as `0.0.0.0/1`, and the metadata addresses open to all.

**Test.** `test_a_socket_that_is_bound_to_the_interface_reaches_no_loopback` in `scenarios/confinement/test_network_guard.py`. `no_list_opens_the_loopback_or_metadata_beyond_the_resolvers_port` in `network/guard.rs` checks the list without sending anything.

**Cost.** The resolvers are read when a network is made. If the machine moves its resolver to another loopback address, a running container or sandbox no longer follows it. That was already so for the machine's other addresses.
