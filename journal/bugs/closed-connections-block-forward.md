# Closed connections to a hung service blocked `forward`

**Found by** the independent test of containers.

**How it showed.** After 64 of them, a connection to a sound service of that lease was reset.

**Cause.** A full close looks like a half-close, and nothing watched the socket afterwards.

**Fix.** Both clients probe their local sockets with keep-alives, and end the stream when one is refused.

**What did not work.** At first the host probed the service's socket too. The independent test of that fix showed that a whole answer was then cut if its caller had not read it 90 s after the service closed. `test_an_answer_waits_for_its_reader_after_its_service_has_gone` covers that.

**Test.** `test_closed_connections_to_a_hung_service_give_up_their_places` in `scenarios/sessions/test_forward_endings.py`.

**Cost.** One probe in 5 s on loopback. The caller's kernel answers for a closed socket for a minute, so the place is free only then.
