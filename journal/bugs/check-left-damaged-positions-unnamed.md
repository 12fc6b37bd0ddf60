# `check` left damaged positions unnamed

**Found by** a tester of 0.8.

**How it showed.** A pack was lost, and two of three damaged positions went unnamed, the newest among them. The manual says to fork one that is not named.

**Cause.** The search for all that shares some damage stopped at each session's first position.

**Fix.** It finds every run of harmed positions. The list has the ends of each run first, and then the positions between, until it says that it is cut.

**Test.** `test_check_names_every_damaged_position`.

**Cost.** A damaged family's records are all read, as a sound one's are.
