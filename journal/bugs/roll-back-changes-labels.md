# `roll_back` changes a child's labels

**Found by** the independent test of the clients, and the independent test of histories.

**How it showed.** A child that was relabelled `keep=yes` had `keep=no` again, and one that was rolled back to its parent had the parent's newer labels. A delete by label then took each.

**Cause.** The new session was given the labels of the `spawn`, over whatever its source had by then.

**Fix.** It gets the labels that the lost session has, which are read once and kept with the call's key. The fork is of the lost session where that has the files. Labels that another source passes on are removed before the mount. Answering `spawn` with the children's labels would have undone a later `label`.

**Cost.** A roll-back to the start takes a fork and a resume, and not one `spawn`, and each makes two more reads.

**What is left.** Between a fork of another session and that removal, a delete by label can take the new session. `roll_back` then raises `NotFound`, and can be made again.

**Test.** `test_a_child_keeps_its_present_labels_and_gains_none`.
