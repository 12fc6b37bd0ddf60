# A second `put` left a new directory private

**Found by** the independent review of the fixes to Python's transfers, which caused it.

**How it showed.** A `put` of a tree of mode 755 was refused for a FIFO. Without the FIFO it succeeded, and the directory had mode 700.

**Cause.** The directory was made with mode 700, and its real mode was left to a batch that the refusal kept back. The next `put` keeps the mode of a directory that exists.

**Fix.** It is made with the source's mode, and the owner's bits.

**Test.** `test_a_put_after_a_refused_one_gives_the_sources_mode` in `scenarios/clients/test_python_transfers.py`.

**Cost.** None. A read-only top stays writable by its owner if the second `put` has another key.
