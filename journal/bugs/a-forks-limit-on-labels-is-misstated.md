# A fork was refused for labels far below the stated limit

**Found by** a tester of 0.9.

**How it showed.** A fork of 10,000 with seven labels of 2 bytes, 137 KiB in all, was `invalid`, where the manual allowed 2 MiB. The refusal was quick and changed nothing.

**Cause.** Each label also costs a row in the index, which the check counts as 32 bytes and the manual left out.

**Fix.** The manual says so, and the hint gives the largest count that fits. The check stays, since it is what bounds that transaction's memory.

**Test.** None is new, since no behaviour changed but the hint.

**Cost.** None.
