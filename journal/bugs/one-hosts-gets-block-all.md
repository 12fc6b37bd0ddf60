# One host's `get` calls hold up those of every other (open)

**Found by** the independent review of the [bound on `get` calls](get-storm-kills-host.md), which caused it.

**How it showed.** With 200 reads waiting for a host that had lost its store, a read of 5 bytes from a healthy host took 29 s, where 9e01e68 takes 0.01 s.

**Cause.** A server has 64 turns for `get`, first come, first served, and a call keeps its turn while its host does not answer.

**What is left.** No fix has been tried, and there is no test yet. The lead is to give each host only a share of the turns. The older bug, a host's death for memory, was worse, so its fix stays.
