# A shim's successor had no image

**Found by** the independent test of containers.

**How it showed.** Later commands were `invalid`, and if the base had been deleted the lease could run nothing more.

**Cause.** The image's names and settings lived only in the shim.

**Fix.** They are facts in the lease's record, which is the former file of keys, so that keys and facts are known together or not at all. A successor mounts the image before it answers.

**Test.** `test_a_successor_has_the_image_of_a_deleted_base` in `scenarios/outcomes/test_replaced_shims.py`.

**Cost.** One write for each of an image's names.
