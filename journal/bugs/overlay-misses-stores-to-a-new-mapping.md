# No save of an overlay had the stores to a page that was mapped during a cut

**Found by** reading the cut without a freeze, in an independent test of the overlay.

**How it showed.** A program mapped a file and stored to it while a cut was looking at other processes. It stored again later, and `forklog sync` succeeded. The position had only the first store, and so had every later one, until the kernel wrote the page back and the program stored once more. With 400 idle processes to lengthen the look, it happened three times in three.

**Cause.** The cut looked for writable mappings, and then noted the time from which a new ctime would spoil it. A first store between the two was neither seen as a mapping nor new enough. Its page stayed dirty, so later stores moved no ctime, and not even a freeze read the file again.

**Fix.** The time is noted before the look. `Upper::read_unfrozen` takes the look as an argument, so that no caller can get the order wrong. A second look after the reading would not do, since the mapping may have gone by then, with stores that the reading missed.

**Tests.** `test_a_page_that_is_mapped_during_a_cut_hides_no_later_store`, which learns from inotify that the look has passed the program, and `a_change_behind_the_look_for_mappings_spoils_a_read`.

**Cost.** A change during the look now causes a freeze, as one during the reading always did.
