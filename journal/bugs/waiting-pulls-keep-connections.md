# Pulls that waited for their turn each kept a connection

**Found by** reading the server's shares of open files.

**How it showed.** Forty pulls of different images behind a slow layer had a connection to the registry each. Nothing bounded those, and they came out of what a server keeps for its own files.

**Cause.** Each pull made an HTTP client of its own, which kept the connection of its look-up.

**Fix.** A server's pulls share one client, which keeps eight idle connections to a host. The busy ones were bounded already, by the turns of each registry. It speaks only HTTP/1, since HTTP/2 would put all layers in one connection.

**Test.** `test_waiting_pulls_share_a_few_connections`.

**Cost.** None that we measured. A registry that speaks only HTTP/2 can no longer be reached, and we know of none.
