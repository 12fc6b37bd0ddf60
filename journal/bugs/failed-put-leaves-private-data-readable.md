# A failed `put` left private files readable

**Found by** the independent test of containers.

**How it showed.** A directory with a socket in it was refused half way. A directory of mode 700 stayed at 755 with its files, beside the draft of a large file.

**Cause.** The command line sent directories' modes last, and met the socket only as it sent.

**Fix.** A directory comes with its mode, plus the owner's bits, as it does from Python. Both clients list the source before they send. A file that cannot be read can still leave the draft of the one before, which is [private](pause-saves-half-put-file.md).

**Test.** The first two in `scenarios/transfers/test_unfinished_puts.py`.

**Cost.** The listing is held in memory.
