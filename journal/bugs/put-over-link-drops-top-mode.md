# `put` of a private directory over a symlink made it 755

**Found by** the independent test of clients.

**How it showed.** A directory of mode 700 arrived as 755. From reading, a repeated `put` of the command line also left a read-only top writable, and the test confirmed that.

**Cause.** Both clients ask with `get` whether a directory is there, and took every `invalid` for a yes. A link to a directory, a link that leads out and a FIFO give that too. A repeat forgot that the first call had made the directory.

**Fix.** `get` refuses such a name with a fixed hint, which the clients look for. A repeat works out what the first call found.

**Options that lost.** A mode that applies only to a new directory is simpler, but older servers and shims refuse unknown fields.

**Test.** `scenarios/transfers/test_put_over_links.py`.

**Cost.** None. A lease whose shim is of an earlier release gives no hint, and behaves as before.
