# `check` left out most of what was harmed, and did not say so

**Found by** the independent test of operators' tools.

**How it showed.** Three sessions each lost a file of 12 MiB. `check` printed 100 lines, all for one of them. Forks that shared the damage were never named. Where a session had saved the same data at positions 1 and 4, it named only 4, so the manual's advice to fork an earlier position gave a damaged fork.

**Cause.** Each chunk was a problem, and the check stopped in silence at 100. A family's needs are a map with one name for each, and for data the last name won.

**Fix.** Data gives one problem for each pack, at the first position that has it. After 100 problems only the first of each base or session is listed, up to 2,000, and a last item says what was cut. Once damage is found, the family's leader lists the first harmed position of each of its sessions.

**What was rejected.** Listing every sharer beside each need would make a sound family's list grow with its forks times their tails.

**Test.** The first of `scenarios/stores/test_check_lists.py`, and `test_check_names_the_first_of_two_positions_with_the_same_data`.

**Cost.** A damaged family's rows are scanned again. A damaged base lists up to 2,000 of its sessions.
