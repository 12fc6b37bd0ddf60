# A server that cannot call out delays a Python client's calls

**Found by** the independent test of histories, as [what a fix left](one-way-cut-server-keeps-evicting.md). It was then seen only by chance, through the command line.

**How it showed.** One of three servers, not the leader, could be called and could call no node. Just after the cut, a Python client that chose it first took 5.2 to 5.3 s for a `show`, in each of ten runs. Later calls took 3.0 s.

**Cause.** The command line sends a second copy to the next server after a second. Python moves on only when its server fails the call or stops answering `/healthz`. This one answers, and fails the call only once its own call to the leader has failed.

**What did not show it.** The command line, with the cut on the leader or on another server, towards every node or only the hosts, and with that server first or left out. The first sync after the cut took at most 2.1 s in those eight runs.

**Fix.** A server that misses all of several peers fails a call once it has greeted the leader in vain. Doing so only after it had been dropped gave 2.6 to 3.04 s, which was too near the promise.

**Cost.** When two of three servers fail together, the third answers `unavailable` where it held the call, and clients repeat it.

**What is left.** The command line's rare longer delays are still unexplained. By reading, a peer drops an unfit server only after 1.5 s with no slow read of the store, which a busy machine can put off.

**Test.** `scenarios/nodes/test_mute_servers.py`.
