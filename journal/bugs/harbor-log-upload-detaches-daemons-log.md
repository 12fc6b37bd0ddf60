# Harbor's upload of logs detached a service from its log

**Found by** a later independent test of clients.

**How it showed.** An agent left a service that appends to `/logs/agent/server.log`. The verifier did not find its request there, and a right solution got a valid 0.

**Cause.** Docker mounts that directory. With any other provider, Harbor downloads it and uploads it again, and `put` gives each name a new inode.

**Fix.** For a directory that Docker would mount, the adapter notes each entry that a download wrote on this machine. An upload back to the same place sends only what has been made or changed here since. Harbor's filtered download is noted too, although it unpacks by itself. Other directories are uploaded whole, since an agent may download one in order to restore it.

**Test.** `scenarios/adapters/test_harbor_logs.py`.

**Cost.** Three walks of the local copy, and one more copy of what the trainer wrote.
