# A second `put` leaves a new directory private (open)

**Found by** the independent review of the fixes to Python's transfers, which caused it.

**How it showed.** A `put` of a tree of mode 755 was refused for a FIFO. Without the FIFO it succeeded, and the directory had mode 700.

**Cause.** The directory is made with mode 700, and its real mode is left to a batch that the refusal kept back. The next `put` keeps the mode of a directory that exists.

**What is left.** No fix has been tried, and there is no test yet. The lead is to make it with the source's mode.
