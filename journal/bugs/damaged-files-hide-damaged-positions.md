# Many damaged files kept `check` from naming damaged positions

**Found by** the developers, who had listed it.

**How it showed.** A base had 150 damaged files. `check` named 100 of them, and then only position 0 of a session whose positions were all harmed.

**Cause.** Files and positions shared the room for 100 details.

**Fix.** The first and last position of each harmed range have room of their own, for 2,000 ranges. The line that ends a cut list says whether all ranges are in it.

**Test.** `test_many_damaged_files_hide_no_damaged_position`.

**Cost.** An answer can have about 6,000 lines, where it had 2,000.
