# A listing by two labels read every session of one

**Found by** a tester of 0.8.

**How it showed.** Beside 400,000 sessions, deleting 16 by one label took 0.4 s, and about 70 s with a common label added.

**Cause.** The listing scanned the index of whichever label sorted last.

**Fix.** It reads one page of each label's index, and looks at the sessions of the page that gets furthest.

**Test.** `a_rare_label_beside_a_common_one_takes_one_page`.

**Cost.** One more page of an index for each further label. Two common labels that share few sessions still read all of the rarer one's.
