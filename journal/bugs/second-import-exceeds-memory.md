# An archive that fitted once was refused the second time

**Found by** the independent review of the fix for [shared damage](known-kb3-import-inherits-damaged-pack.md), which caused it. No release had it.

**How it showed.** With 256 MiB of work memory, 30,000 small files were imported once. The same archive under another key was `invalid`, for memory.

**Cause.** The check of what is shared was charged on top of the tree's items, which had been freed by then.

**Fix.** The check uses their room, and is not charged again.

**Test.** `scenarios/transfers/test_repeated_imports.py`.

**Cost.** None.
