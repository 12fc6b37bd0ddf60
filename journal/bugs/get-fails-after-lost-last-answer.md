# The last piece of a replaced file could not be asked for again

**Found by** the independent test of clients.

**How it showed.** The repeat was `invalid`: "changed while it was read".

**Cause.** The file is closed at its last piece, and was opened again by name.

**Fix.** The shim keeps its latest 32 last pieces for a minute. Keeping the file open would be simpler, but a file that is fetched and then deleted would keep its quota.

**Test.** `test_the_last_piece_of_a_replaced_file_can_be_asked_for_again` in `scenarios/commands/test_later_calls.py`.

**Cost.** Up to 22 MiB in a shim, for a minute.
