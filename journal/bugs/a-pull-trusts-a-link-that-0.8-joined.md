# A pull trusted a link that 0.8's collector had joined

**Found by** reading, when the rule against [lost moves at second hand](../merges-at-second-hand.md) was made.

**How it showed.** A child moved its parent's file into a zone, was merged, deleted and collected under 0.8. The parent's pull under 0.9 deleted the file.

**Cause.** A link counted as leading straight to its source unless the collector had marked it, and 0.8's collector marks nothing.

**Fix.** The burden of proof is reversed. A new link ends with a word that says it is complete, and any link without that word vouches for no removal.

**Test.** `a_link_that_an_earlier_collector_may_have_joined_vouches_for_no_removal`.

**Cost.** If 0.8 merged a session and left something behind, that session's first pull conflicts on each new file of its own that the target has removed since.

**Left.** If 0.8 also merged the parent into that target, with nothing left behind, it stored a plain link. That is the very link which a merge stores after a true removal, so no later release can tell them apart.
