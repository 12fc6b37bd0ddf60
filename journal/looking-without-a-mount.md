# Looking without a mount

## Who reads the tree

`ls`, `cat` and `diff` run on a server, so that any HTTP client has them. The shard's leader only says which snapshot; whichever server got the call reads it.

`export` reads the tree in the client, so that file data travels compressed and the code that is tested as import's inverse is the code that runs. But a token for one family has to reach chunks in its base's packs, and in those of families that it merged from. Allowing whole packs would leak their other contents, and proving that a chunk is reachable costs a walk. Instead the server returns stored bytes only if they match the hash in the request. A reference is then a capability, which a caller gets only from a tree that it may read. That still let a caller confirm a guess of a chunk's content and place, so the walk was added after all: see [security-review.md](security-review.md).

The client gathers reads for 2 ms into one call, and the server joins neighbours into one ranged GET. Otherwise Linux would take some 90,000 GETs.

## Export is not exact by default

An agent can make a setuid file, which is harmless in a `nosuid` mount and is a way to root once root exports it. So setuid bits, devices and security xattrs need `--privileged`, and what was left out is reported.

## What `check` trusts

It could have asked the collector what is live, and checked each family's own packs. Then a pin that was wrongly released would hide its own damage. So it starts from every record in the ledger and follows references into any pack. It holds nothing, so the collector may delete under it. A finding counts only if the ledger still has that need afterwards.
