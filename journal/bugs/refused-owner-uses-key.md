# A refused owner used up the key of a `resume` or a `spawn`

**Found by** the independent test of the core.

**How it showed.** A `spawn` of an image's session with an owner was `invalid`, but its children existed, and the corrected call was `key_reused`. So was a corrected `resume`.

**Cause.** Only the host refused, after the commit that made the children and recorded the key. [An earlier fix](refused-resume-records-owner.md) had put back only the owner.

**Fix.** The leader refuses before it changes anything. It looks at the family's base, which it usually has cached. The host still checks the session's own files.

**Test.** `test_an_owner_that_is_refused_for_an_image_leaves_the_key_free` in `scenarios/sessions/test_repeated_keys.py`.

**Cost.** The first call with an owner for a base reads that base's root on the server.
