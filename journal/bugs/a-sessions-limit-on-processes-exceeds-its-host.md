# A session's limit on processes can exceed what its host's containers share

**Found by** a tester of 0.9.

**How it showed.** A session that had recorded 4,096 processes ran on a host whose containers share 1,500. A plain loop of forks took them all, and was `interrupted`. In a session that was created for that host, it was scored.

**Cause.** A host lowers only the limit that it offers to new sessions. Placement ignores a session's own, since any host could once give it.

**Open.** Either placement must heed that limit, with a way to fork a session with a lower one, or a host must lower it and take a refusal there for the container's own.

**Test.** `test_a_bomb_is_scored_on_a_host_that_is_smaller_than_its_limit` is an expected failure.
