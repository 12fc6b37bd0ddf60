# A lone store waited half a minute for a save

**Found by** our own review of [stores and cuts](../stores-and-cuts.md), and shown by the independent test of mounts.

**How it showed.** A program stored to a mapped file and did nothing else. Its host was killed 12 s later, and the resumed session lacked the store.

**Cause.** The kernel tells of neither a mapping nor a store, and writes the page back by itself after 30 s. We had ruled out polling, so that an idle mount would use no CPU.

**Fix.** A mount that has ever had a page is flushed every 4 s. A page that comes starts a save as any change does, and a flush that brings none calls no server. A mount that hears `OPEN`, as before Linux 6.18, is flushed only while a file is open for reading and writing.

| Option | Why not |
|---|---|
| Hear `OPEN` in every mount, and flush only those with such a file | Idle mounts would stay free, but every `open` and `close` of a busy one would be a request, and would wait for a host that stands still. A mount that an upgrade has adopted cannot begin to hear it. It was [done later](../hearing-every-open.md), for other bugs. |
| A dirty limit of one page for the mount | The kernel looks at it only after a program has dirtied many. |

**Test.** `test_a_lone_mapped_store_is_saved_within_seconds` in `scenarios/mounts/test_lone_mapped_stores.py`.

**Cost.** A host with 100 idle mounts, each with one file read, used 0.037 cores where it had used 0.0025. That is one run of 40 s with a development build, on a virtual machine of 32 cores at a load of about 30.
