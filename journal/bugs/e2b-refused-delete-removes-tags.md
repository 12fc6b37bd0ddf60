# A refused delete removed a template's other tags

**Found by** a tester of 0.8.

**How it showed.** A sandbox used one tag. The delete gave 409, and the tags before that one were gone.

**Cause.** The front deleted base after base, and stopped at the first refusal.

**Fix.** `delete-base` gained `prepare`, as `delete` has, and every base is checked first. If a sandbox is made between the two passes, the answer is 500 and says how many went.

**Test.** `test_a_refused_delete_leaves_every_tag`.

**Cost.** One more call for each tag.
