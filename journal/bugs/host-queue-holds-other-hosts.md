# The queue for one host held the wrong places

**Found by** the independent test of the control plane, and the README's known issues.

**How it showed.** A call that waited for a full host kept other hosts' places idle. Yet plain resumes took every place that was freed on that host, and its waiters were let in as 0, 2, 1, 4, 3.

**Cause.** The policy knew a set of hosts only as a number of free places. A waiter was charged to the whole cluster, a plain call had no set, and a promised place was not taken from its set.

**Fix.** Reports name the hosts of each set. A waiter bars those hosts to later calls, and placement is told which are barred. Promised places come out of their hosts' room. While there is a queue, plain calls have a set too.

**Tests.** `scenarios/sessions/test_waiting_for_one_host.py`, and `test_a_plain_resume_passes_nobody_who_waits_for_its_host` and `test_calls_for_one_host_are_let_in_oldest_first` in `scenarios/queueing/test_order.py`.
