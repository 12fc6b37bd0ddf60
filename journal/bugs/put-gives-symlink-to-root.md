# `put` gave a link to the wrong owner

**Found by** the independent test of containers.

**How it showed.** A link that replaced a file of 1000:1000 belonged to root. The manual gives it to the owner of the file that it replaces.

**Cause.** `Writer::symlink` chose its owner by a shorter rule of its own.

**Fix.** Files and links both use `Writer::owner_and_mode`.

**Test.** `test_a_link_gets_the_owner_of_the_file_that_it_replaces` in `scenarios/transfers/test_put_drafts.py`.

**Cost.** None.
