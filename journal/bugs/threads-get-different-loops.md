# Deployments that start in several threads cannot stop

**Found by** the independent test of the clients.

**How it showed.** `stop` raised `RuntimeError` for most of four, and their sessions stayed.

**Cause.** `functools.cache` lets several threads each make the client's loop.

**Fix.** `dict.setdefault` picks one. A lock could be held across `os.fork`.

**Test.** `test_threads_that_begin_together_share_one_loop`.
