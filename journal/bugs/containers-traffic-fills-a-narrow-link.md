# A container's own traffic fills a narrow link, and it has no score

**Open.** `test_a_containers_own_traffic_on_a_hosts_narrow_link_is_no_outage` is its expected failure.

**How it shows.** A sealed container's traffic shares its host's link. These are the caller's `outage_seconds` for a command with a limit of 20 s, in one run each of 16 programs, under BBR.

| link and queue | downloads | uploads | datagrams |
|---|---|---|---|
| 1 Mbit/s, 2 s | 0 | 0 | 0 |
| 1 Mbit/s, four packets | over 14 | over 14 | 0 |
| 256 kbit/s, 3 s | 0 | 0 | 14.6 |

With 64 downloads and four packets it was 10.9 to 16.1 s, in 12 runs of 12.

**Cause.** `slirp4netns` opens real connections, and nothing paces them. The server's calls to the host then really fail.

**What could end most of it.** The helper ends each TCP connection, and reads only as fast as its container does. So a shim that let frames through at a share of the link's measured rate would pace uploads, downloads and outgoing datagrams. A sealed container's frames pass the shim already, and an open one's do not. That was not built. Nothing on the host can hold back an outside sender that ignores loss.
